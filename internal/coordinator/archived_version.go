package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// waitForArchivedVersion returns nil once version, which this replica has applied, may be disclosed to peer.
// A restore gives other entries to a version that no archive has. Only the leader hears from the archives.
func (s *Server) waitForArchivedVersion(ctx context.Context, peer protocol.Peer, version int64) (err error) {
	switch driver := s.driver.Load(); {
	case version <= s.archivedVersion.Load():
		return nil
	case driver != nil:
		version = readLocal(s, poollog.GetVersion)
		// A deposed leader gets no polls, so its wait ends without the archives.
		if err = s.waitForAgreement(ctx); err == nil {
			err = s.replica.WaitForReadIndex(ctx)
		}
		if status, _ := s.replica.GetStatus(); status.Term != driver.term {
			return s.newNotLeaderError()
		}
	case peer.Role == protocol.RoleCoordinator:
		return s.newNotLeaderError() // Two followers must not ask each other.
	default:
		err = s.confirmVersionAtLeader(ctx, version)
	}
	if err != nil {
		return err
	}
	for known := s.archivedVersion.Load(); known < version; known = s.archivedVersion.Load() {
		s.archivedVersion.CompareAndSwap(known, version)
	}
	return nil
}

// confirmVersionAtLeader returns nil if the leader signs version.
func (s *Server) confirmVersionAtLeader(ctx context.Context, version int64) error {
	status, _ := s.replica.GetStatus()
	if status.Leader.Address == "" {
		return s.newNotLeaderError()
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	request := protocol.CheckpointRequest{Version: version}
	if _, err := rpc.Call(ctx, s.client, status.Leader.Address, protocol.GetCheckpoint, request); err != nil {
		return s.newNotLeaderError() // The caller learns the cause from the leader.
	}
	return nil
}
