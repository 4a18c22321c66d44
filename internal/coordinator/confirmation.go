package coordinator

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
)

// confirmationDelay is the time that the other storage nodes have to contradict a majority of them. It also
// applies if every listed node has answered, because an old ledger may list none of the current ones.
const confirmationDelay = time.Second

// checkConfirmation refuses to use a ledger that may come from old disks (invariant 1 in
// replication/core/restore.go). A restore has its own check.
func (s *Server) checkConfirmation() error {
	status, _ := s.replica.GetStatus()
	switch {
	case status.IsConfirmed || status.Origin != nil:
		return nil
	case !status.IsLeader:
		return s.newNotLeaderError()
	}
	refusal := protocol.NewError(
		protocol.CodeUnavailable,
		"the coordinators have restarted together, and serve nothing until a majority of the storage nodes "+
			"confirm that their disks are not old; start %v, with empty data directories if need be, or, if those "+
			"hosts are gone for good, run 'cirrus alliance restore'",
		s.listSilentNodes(s.loadDirectory().StorageNodes, status.Term),
	)
	if names := s.listUnconfirmedNewerNodes(status.Term); len(names) > 0 {
		refusal = protocol.NewError(protocol.CodeUnavailable, "the coordinators' disks are older than a directory "+
			"that lists the storage nodes %v; stop every coordinator and run 'cirrus alliance restore'", names)
	}
	// The followers' answers name no cause.
	refusal.IsRecoveryBlocked = true
	return refusal
}

// listSilentNodes names the nodes that have not shown their archives to the leader of term.
func (s *Server) listSilentNodes(nodes []protocol.Node, term uint64) []string {
	return slices.DeleteFunc(protocol.ListNames(nodes), func(name string) bool {
		lastTerm, _ := s.history.consistentNodes.Load(name)
		return lastTerm == term
	})
}

// listConsistentNodes returns the nodes that have shown their archives to the leader of term.
func (s *Server) listConsistentNodes(term uint64) []protocol.Node {
	directory := s.loadDirectory()
	nodes := protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes)
	silentNames := s.listSilentNodes(nodes, term)
	return slices.DeleteFunc(nodes, func(node protocol.Node) bool { return slices.Contains(silentNames, node.Name) })
}

// listUnconfirmedNewerNodes names the nodes of a newer membership that keep the leader of term unconfirmed.
func (s *Server) listUnconfirmedNewerNodes(term uint64) []string {
	return s.listMissingNewerNodes(readLocal(s, ledger.GetRevision), s.listConsistentNodes(term))
}

// waitForConfirmation follows a storage node's consistent report, and confirms the history if enough
// nodes have sent one.
func (s *Server) waitForConfirmation(ctx context.Context, term uint64) error {
	status, changed := s.replica.GetStatus()
	if status.IsConfirmed {
		return nil
	}
	directory := s.loadDirectory()
	silentCount := len(s.listSilentNodes(directory.StorageNodes, term))
	// A migration may be replacing nodes that are gone.
	hasQuorum := 2*silentCount < len(directory.StorageNodes) ||
		len(s.listSilentNodes(directory.GetTargetNodes(), term)) == 0
	delay := time.After(confirmationDelay)
	if hasQuorum {
		s.fetchMemberships(ctx, s.listConsistentNodes(term))
	}
	select {
	case <-changed:
		return s.checkConfirmation()
	case <-ctx.Done():
	case <-delay:
	}
	// A canceled ctx may have cut fetchMemberships off.
	if hasQuorum && ctx.Err() == nil && s.history.loss.Load() == nil && len(s.listUnconfirmedNewerNodes(term)) == 0 {
		if err := s.replica.ConfirmHistory(term); err != nil {
			return err
		}
	}
	return s.checkConfirmation()
}

// expectArchives makes a new leader wait for the archives before their first poll too. The first leader of
// an alliance does not, because its storage nodes may not have started. Nor does a leader that is still rolling
// forward, because it refuses their polls.
func (s *Server) expectArchives() {
	status, _ := s.replica.GetStatus()
	mayHaveArchives := s.history.hasFollowed.Load() || len(s.listCallingStorageNodes()) > 0 ||
		readLocal(s, ledger.GetLastSequence) > 0
	if mayHaveArchives && status.Origin == nil && readLocal(s, ledger.GetClusterVersion) >= protocol.ClusterVersion4 {
		s.replica.ExpectArchives()
	}
}

// confirmWithoutArchives serves a ledger whose storage nodes may run a release that keeps no archive.
func (s *Server) confirmWithoutArchives(term uint64) {
	if readLocal(s, ledger.GetClusterVersion) == protocol.ClusterVersion1 {
		_ = s.replica.ConfirmHistory(term) // It fails only when the server stops.
	}
}
