package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/protocol"
)

// getReaderDirectory answers from this replica, so that a reader finds the storage nodes without a leader.
func (s *Server) getReaderDirectory(
	context.Context,
	protocol.Peer,
	protocol.ReaderDirectoryRequest,
) (protocol.Directory, error) {
	return s.loadDirectory().SelectReaderFields(), nil
}
