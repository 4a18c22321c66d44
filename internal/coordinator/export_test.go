package coordinator

import (
	"context"
)

// IsLeaderWithWrongClock runs one check of monitorClock.
func (s *Server) IsLeaderWithWrongClock(ctx context.Context) bool {
	_, isWrong := s.isLeaderWithWrongClock(ctx)
	return isWrong
}
