package coordinator

import (
	"context"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
)

// A ledger from an old disk does not list the storage nodes that were added since, so it neither probes them nor admits
// their polls. A certificate proves no membership, because add-node issues it before its command commits. A signed
// directory does, because only an acknowledged one is disclosed.

// announcedNode is what a verified directory says about the storage node that has sent it.
type announcedNode struct {
	protocol.Node
	revision  uint64
	restoreID int64
}

// authorizeAnnouncement needs no leader. It refuses only the nodes that this replica knows to be removed.
func (s *Server) authorizeAnnouncement(_ context.Context, caller protocol.Caller) error {
	return readLocal(s, func(store kv.Reader) error { return ledger.CheckRemovedName(store, caller.Name) })
}

// receiveAnnouncement serves protocol.AnnounceStorageNode.
func (s *Server) receiveAnnouncement(
	ctx context.Context, peer protocol.Peer, announcement protocol.Announcement,
) (needsDirectory bool, _ error) {
	if s.loadDirectory().HasStorageNode(peer.Name) {
		return false, nil
	}
	status, _ := s.replica.GetStatus()
	if announcement.Revision == 0 {
		// Erasing the node gives up its history.
		if _, wasAnnounced := s.announcedNodes.LoadAndDelete(peer.Name); wasAnnounced && status.IsLeader {
			status.Archives.SetWitness(peer.Name, false)
		}
		return false, nil
	}
	if announcement.Directory != nil {
		if err := s.recordAnnouncedNode(peer.Name, announcement.Directory); err != nil {
			return false, err
		}
	}
	stored, _ := s.announcedNodes.Load(peer.Name)
	node, _ := stored.(announcedNode)
	if node.revision != announcement.Revision {
		return true, nil
	}
	if !s.lacksAddition(node) {
		return false, nil
	}
	if err := s.replica.ProbeNode(ctx, node.Node); err != nil || !status.IsLeader {
		return false, err
	}
	// Only a current leader can tell a loss from its own lag.
	if err := s.replica.WaitForReadIndex(ctx); err != nil {
		return false, err
	}
	status.Archives.SetWitness(node.Name, s.lacksAddition(node))
	return false, nil
}

func (s *Server) recordAnnouncedNode(name string, directory *protocol.Directory) error {
	if err := s.client.Identity.VerifyDirectory(directory); err != nil {
		return protocol.NewError(protocol.CodeForbidden, "%v", err)
	}
	nodes := protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes)
	index := slices.Index(protocol.ListNames(nodes), name)
	// Below cluster version 5, a leader disclosed directories that were not acknowledged.
	if index < 0 || !directory.HasClusterVersion(protocol.ClusterVersion5) {
		return protocol.NewError(protocol.CodeForbidden, "the directory does not prove that %s was added", name)
	}
	s.announcedNodes.Store(name, announcedNode{nodes[index], directory.Revision, directory.RestoreID})
	return nil
}

// lacksAddition reports that this replica's state never listed node, and follows no restore that may have given it up.
func (s *Server) lacksAddition(node announcedNode) bool {
	return readLocal(s, func(store kv.Reader) bool {
		current, targets := ledger.ListStorageNodes(store)
		return !slices.Contains(protocol.ListNames(slices.Concat(current, targets)), node.Name) &&
			ledger.CheckRemovedName(store, node.Name) == nil && node.restoreID >= ledger.GetRestoreID(store)
	})
}
