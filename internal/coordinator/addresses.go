package coordinator

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/protocol"
)

// foundingProbeTimeout delays only the first start of a sole founder, and only if a storage host is silent.
const foundingProbeTimeout = 500 * time.Millisecond

// followCoordinators keeps the profile's coordinators current, until ctx ends. Renewals, recoveries and
// restores depend on them.
func (s *Server) followCoordinators(ctx context.Context) {
	for ctx.Err() == nil {
		status, changed := s.replica.GetStatus()
		// The members of an unconfirmed ledger may be older than the profile's.
		if status.IsRecovered && status.IsConfirmed && status.Origin == nil {
			s.client.RecordCoordinators(status.Members)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// detectRebuiltFounder asks the storage nodes whether the alliance is as new as the profile of its only
// founding coordinator says. With several founders, their peers answer that.
func (s *Server) detectRebuiltFounder() error {
	identity := s.client.Identity
	genesis := identity.Genesis
	if genesis == nil || len(genesis.Coordinators) > 1 || replication.HasStartedBefore(identity.Directory) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), foundingProbeTimeout)
	defer cancel()
	ends, _ := callNodes(ctx, s.client, genesis.StorageNodes, protocol.GetArchivePosition, protocol.Empty{})
	if !slices.ContainsFunc(ends, func(end protocol.ArchivePosition) bool { return !end.IsZero() }) {
		return nil
	}
	return replication.RecordEarlierStart(identity.Directory)
}
