package coordinator

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// foundingProbeTimeout delays only the first start of a sole founder, and only if a storage host is silent.
const foundingProbeTimeout = 500 * time.Millisecond

// followCoordinators keeps the profile's coordinators and storage nodes current, until ctx ends. Renewals,
// recoveries and restores depend on them.
func (s *Server) followCoordinators(ctx context.Context) {
	directoryChanged := s.changes.addWaiter(topicDirectory)
	defer s.changes.removeWaiter(topicDirectory, directoryChanged)
	for ctx.Err() == nil {
		status, changed := s.replica.GetStatus()
		// The members of an unconfirmed ledger may be older than the profile's.
		if status.IsRecovered && status.IsConfirmed && status.Origin == nil {
			s.client.RecordCoordinators(status.Members)
			// A draining node may hold the only archive.
			directory := s.loadDirectory()
			s.client.RecordStorageNodes(protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes))
		}
		select {
		case <-changed:
		case <-directoryChanged:
		case <-ctx.Done():
		}
	}
}

// listFirstArchiveHolders returns the storage nodes that a coordinator without a ledger asks for one. Its
// state is empty, the genesis or an unfinished copy. The profile's list is no older than the genesis, so a
// founding node that it omits was removed. The loaded archive then lists the nodes that the restore needs.
func (s *Server) listFirstArchiveHolders() []protocol.Node {
	nodes := readLocal(s, listArchiveHolders)
	// Without an intact file, only the state lists nodes.
	saved, _ := pki.LoadStorageAddresses(s.client.Identity.Directory)
	if genesis := s.client.Identity.Genesis; genesis != nil && len(saved) > 0 {
		nodes = slices.DeleteFunc(nodes, func(node protocol.Node) bool {
			return slices.Contains(genesis.StorageNodes, node) && !slices.Contains(saved, node.Address)
		})
	}
	return appendUnlistedNodes(nodes, saved)
}

// listKnownArchiveHolders adds the profile's storage nodes to listArchiveHolders, because they may have replaced
// every node of a backup. The profile may also be the older one, so its nodes count toward no majority.
func (s *Server) listKnownArchiveHolders() []protocol.Node {
	// Without an intact file, only the state lists nodes.
	saved, _ := pki.LoadStorageAddresses(s.client.Identity.Directory)
	return appendUnlistedNodes(readLocal(s, listArchiveHolders), saved)
}

func appendUnlistedNodes(nodes []protocol.Node, addresses []string) []protocol.Node {
	for _, address := range addresses {
		if !slices.Contains(rpc.ListAddresses(nodes), address) {
			nodes = append(nodes, protocol.Node{Name: address, Address: address}) // The profile has no names.
		}
	}
	return nodes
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
