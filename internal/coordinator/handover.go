package coordinator

import (
	"context"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/internal/coordinator/handover"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// openHandover connects the monitor that decides leader transfers to the replica and the router.
func (s *Server) openHandover() {
	s.handover.Config = handover.Config{
		Client: s.client, GetGroup: s.getHandoverGroup, GetSyncLatency: s.diskProbe.GetLatency,
		// It fails only when the server stops.
		Transfer: func(successors ...string) { _ = s.replica.TransferLeadership(successors...) },
	}
	rpc.Handle(s.router, protocol.GetNodeReport, s.handover.GetReport)
	rpc.Handle(s.router, protocol.FetchNodeKey, s.fetchKeyForLeader)
}

func (s *Server) runHandover(ctx context.Context) {
	s.background.Go(
		func() { s.diskProbe.Run(ctx, filepath.Join(s.client.Identity.Directory, profilestore.DataDirectory)) },
	)
	s.handover.Run(ctx)
}

func (s *Server) getHandoverGroup() handover.Group {
	// A leader that has stopped the exchange refuses calls before it records them.
	status, _ := s.replica.GetStatus()
	if !status.IsLeader || status.Witness != "" {
		return handover.Group{}
	}
	voters := slices.DeleteFunc(slices.Clone(status.Members), func(member protocol.Node) bool {
		return member.Name == s.client.Identity.Name || slices.Contains(status.Learners, member.Name)
	})
	return handover.Group{IsLeader: true, OtherVoters: voters, StorageNodes: s.loadDirectory().GetTargetNodes()}
}
