package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/protocol"
)

func (s *Server) getPublishingProblems(
	ctx context.Context,
	_ protocol.Peer,
	_ protocol.Empty,
) (protocol.PublishingProblems, error) {
	status, err := s.getLedgerStatus(ctx)
	return health.FindPublishingProblems(&status), err
}
