package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/coordinator/ledger"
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
	saved, _ := pki.LoadStorageMemberships(s.client.Identity.Directory) // A missing or damaged file is replaced.
	logLimit := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		status, changed := s.replica.GetStatus()
		// The members of an unconfirmed ledger may be older than the profile's.
		if status.IsRecovered && status.IsConfirmed && status.Origin == nil {
			s.client.RecordCoordinators(status.Members)
			directory := s.loadDirectory()
			if err := s.recordMemberships(&saved); err != nil {
				logLimit.Do(func() { slog.Warn("the storage memberships were not saved", "error", err) })
			}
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

// recordMemberships updates the profile's storage memberships and saved, their copy. It skips the changes during
// a restore, which alter no quorum until that is resumed. Only another restore can lower the saved revision.
func (s *Server) recordMemberships(saved *pki.StorageMemberships) error {
	directory := s.loadDirectory()
	isUnchanged := slices.Equal(saved.StorageNodes, directory.StorageNodes) &&
		slices.Equal(saved.NextStorageNodes, directory.NextStorageNodes)
	isCurrent := saved.RestoreID == directory.RestoreID && (isUnchanged || saved.Revision > directory.Revision)
	if isCurrent || directory.IsRestoring {
		return nil
	}
	current := directory.GetStorageMemberships()
	if err := pki.SaveStorageMemberships(s.client.Identity.Directory, current); err != nil {
		return err
	}
	*saved = current
	return nil
}

// listNewerMemberships returns the newest known storage memberships if they are newer than the restored ledger.
// Their nodes may then have acknowledged commands without any node of that ledger.
func (s *Server) listNewerMemberships() [][]protocol.Node {
	newest := s.loadNewestMemberships()
	if newest.Revision <= readLocal(s, ledger.GetRestoredRevision) {
		return nil
	}
	return [][]protocol.Node{newest.StorageNodes, newest.NextStorageNodes}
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
// every node of a backup. The profile may also be the older one, so only listNewerMemberships adds a quorum.
func (s *Server) listKnownArchiveHolders() []protocol.Node {
	// Without an intact file, only the state lists nodes.
	saved, _ := pki.LoadStorageAddresses(s.client.Identity.Directory)
	nodes := readLocal(s, listArchiveHolders)
	for _, node := range slices.Concat(s.listNewerMemberships()...) {
		if !slices.Contains(protocol.ListNames(nodes), node.Name) {
			nodes = append(nodes, node)
		}
	}
	return appendUnlistedNodes(nodes, saved)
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
