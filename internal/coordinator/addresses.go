package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/protocol"
)

// followCoordinators keeps the profile's coordinators and storage nodes current, until ctx ends. Renewals,
// recoveries and restores depend on them.
func (s *Server) followCoordinators(ctx context.Context) {
	directoryChanged := s.changes.addWaiter(topicDirectory)
	defer s.changes.removeWaiter(topicDirectory, directoryChanged)
	for ctx.Err() == nil {
		status, changed := s.replica.GetStatus()
		// Outside a group, the ledger may be older than the profile.
		if status.Leader.Name != "" {
			s.client.RecordCoordinators(status.Members)
			directory := s.loadDirectory()
			// A draining node may hold the only archive.
			s.client.RecordStorageNodes(protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes))
		}
		select {
		case <-changed:
		case <-directoryChanged:
		case <-ctx.Done():
		}
	}
}
