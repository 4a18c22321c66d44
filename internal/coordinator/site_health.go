package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/diagnosis"
	"cirrus.example/cirrus/internal/protocol"
)

func (s *Server) getPublishingProblems(
	ctx context.Context,
	peer protocol.Peer,
	_ protocol.Empty,
) (protocol.PublishingProblems, error) {
	status, err := s.getLedgerStatus(ctx)
	problems := diagnosis.FindPublishingProblems(&status)
	for _, site := range status.Sites {
		if site.Name == peer.Name {
			problems.FreeQuotaBytes = new(max(site.QuotaBytes-site.StoredBytes, 0))
		}
	}
	return problems, err
}
