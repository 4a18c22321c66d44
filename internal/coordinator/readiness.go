package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/protocol"
)

// CheckReadiness returns nil while this coordinator has caught up and knows a leader. It makes no call.
func (s *Server) CheckReadiness(context.Context) error {
	if status, _ := s.replica.GetStatus(); s.isStopping.Load() || !status.IsRecovered || status.Leader.Address == "" {
		return protocol.NewError(protocol.CodeUnavailable,
			"%s is shutting down, has not caught up, or knows no leader", s.client.Identity.Name)
	}
	return nil
}
