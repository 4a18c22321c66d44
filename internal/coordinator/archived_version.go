package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// waitForArchivedVersion returns nil once version, which this replica has applied, may be disclosed to peer.
// An epoch change may give other entries to a version that is not acknowledged.
func (s *Server) waitForArchivedVersion(ctx context.Context, peer protocol.Peer, version int64) (err error) {
	switch {
	case version <= s.archivedVersion.Load():
		return nil
	case s.leadership.Load() != nil:
		version = readLocal(s, poollog.GetVersion)
		err = s.waitForAgreement(ctx)
	case peer.Role == protocol.RoleCoordinator:
		return s.newNotLeaderError() // Two followers must not ask each other.
	default:
		err = s.confirmVersionAtLeader(ctx, version)
	}
	if err == nil {
		s.raiseArchivedVersion(version)
	}
	return err
}

func (s *Server) raiseArchivedVersion(version int64) {
	for known := s.archivedVersion.Load(); known < version; known = s.archivedVersion.Load() {
		s.archivedVersion.CompareAndSwap(known, version)
	}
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
