package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/protocol"
)

// getReaderDirectory answers from this replica, so that a reader finds the storage nodes without a leader.
func (s *Server) getReaderDirectory(
	ctx context.Context,
	_ protocol.Peer,
	_ protocol.ReaderDirectoryRequest,
) (protocol.Directory, error) {
	err := s.waitForDirectory(ctx, s.loadDirectory())
	if view := s.directory.acknowledged.Load(); view != nil {
		return view.SelectReaderFields(), nil
	}
	return protocol.Directory{}, err
}
