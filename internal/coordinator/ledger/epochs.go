package ledger

import (
	"cmp"
	"net"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
)

// removedStorageNodes is keyed by name. Nodes are authorized by name, so a reused one would make the
// removed node's certificate valid again.
var removedStorageNodes = newCollection[bool]("removed-storage-node")

// ListRemovedStorageNodes returns the names of the storage nodes that have left.
func ListRemovedStorageNodes(store kv.Reader) []string { return removedStorageNodes.listKeys(store) }

// CheckRemovedName refuses the name of a storage node that has left.
func CheckRemovedName(store kv.Reader, name string) error {
	if _, isRemoved := removedStorageNodes.get(store, name); isRemoved {
		return protocol.NewError(
			protocol.CodeConflict,
			"%s was removed from the storage nodes; choose another name",
			name,
		)
	}
	return nil
}

// getTargetNodes returns the storage nodes of the current epoch.
func (r *allianceRecord) getTargetNodes() []protocol.Node {
	directory := protocol.Directory{StorageNodes: r.StorageNodes, NextStorageNodes: r.NextStorageNodes}
	return directory.GetTargetNodes()
}

// ChangeStorageNodes starts a new epoch, which ends the previous one's migration if that is
// unfinished. Removed nodes remain members until every file has a layout of the new epoch.
type ChangeStorageNodes protocol.StorageChange

func (c ChangeStorageNodes) apply(tx *transaction) (protocol.Empty, error) {
	record := alliance.get(tx)
	previousTargets := record.getTargetNodes()
	targets := slices.DeleteFunc(
		protocol.MergeNodes(previousTargets, c.Add),
		func(node protocol.Node) bool { return slices.Contains(c.Remove, node.Name) },
	)
	// The targets of an unfinished migration hold shards too. Below ClusterVersion4, an added node may
	// update the address of one.
	holders := protocol.MergeNodes(record.StorageNodes, record.NextStorageNodes)
	allNodes := protocol.MergeNodes(holders, c.Add)
	err := c.validateChange(tx, targets, slices.Concat(allNodes, record.Coordinators))
	if err != nil {
		return protocol.Empty{}, err
	}
	tx.recordStorageRequest(c)
	if slices.Equal(targets, previousTargets) {
		return protocol.Empty{}, nil
	}
	tx.replaceNodeMembers(protocol.RoleStorage, nil, allNodes[len(holders):])
	c.recordKey(tx, allNodes[len(holders):])
	tx.updateAlliance(func(record *allianceRecord) {
		if len(record.NextStorageNodes) > 0 && HasClusterVersion(tx, protocol.ClusterVersion4) {
			if len(record.EarlierStorageSets) == 0 {
				record.EarlierStorageSets = [][]protocol.Node{record.StorageNodes}
			}
			record.EarlierStorageSets = append(record.EarlierStorageSets, previousTargets)
		}
		record.StorageNodes = allNodes[:len(holders)]
		record.NextStorageNodes = targets
		if !slices.Equal(protocol.ListNames(targets), protocol.ListNames(previousTargets)) {
			record.StorageEpoch++
		}
	})
	tx.recordAction(protocol.Event{}, "changed the storage nodes to %v", targets)
	// Until adoptStorageEpoch, a restored ledger may lack files, or hold some of a later epoch than its own.
	if !IsRestoring(tx) || !HasClusterVersion(tx, protocol.ClusterVersion4) {
		tx.finishMigrationIfDone()
	}
	return protocol.Empty{}, nil
}

// recordKey keeps the certificate of an earlier node with the same name invalid. The ledger has no record of the
// names that were removed below ClusterVersion4.
func (c ChangeStorageNodes) recordKey(tx *transaction, addedNodes []protocol.Node) {
	for _, node := range addedNodes {
		if member := GetMember(tx, node.Name); member.KeyDigest != c.KeyDigest {
			member.KeyDigest = c.KeyDigest
			members.set(tx, node.Name, member)
		}
	}
}

func (c ChangeStorageNodes) validateChange(tx *transaction, targets, allNodes []protocol.Node) error {
	if len(targets) < 1 || len(targets) > erasure.MaxNodeCount {
		return protocol.NewError(
			protocol.CodeInvalid,
			"the change leaves %d storage nodes; expected 1 to %d",
			len(targets),
			erasure.MaxNodeCount,
		)
	}
	for _, added := range c.Add {
		if err := protocol.ValidateIdentifier("name", added.Name); err != nil {
			return err
		}
		if HasClusterVersion(tx, protocol.ClusterVersion4) {
			if err := cmp.Or(
				GetDirectory(tx).CheckAddedStorageNode(added),
				CheckRemovedName(tx, added.Name),
			); err != nil {
				return err
			}
		}
		_, _, addressError := net.SplitHostPort(added.Address)
		switch member, exists := members.get(tx, added.Name); {
		case exists && member.Role != protocol.RoleStorage:
			return refuseExistingMember(tx, added.Name)
		case !c.KeyDigest.IsZero() && member.CheckKey(c.KeyDigest) != nil:
			return protocol.NewError(protocol.CodeConflict,
				"%s was added with another key; use the profile of that command, or choose another name", added.Name)
		case slices.Contains(c.Remove, added.Name):
			return protocol.NewError(protocol.CodeInvalid, "%s is both added and removed", added.Name)
		case addressError != nil:
			return protocol.NewError(
				protocol.CodeInvalid,
				"address %.80q of %s is not HOST:PORT",
				added.Address,
				added.Name,
			)
		case slices.ContainsFunc(allNodes, func(node protocol.Node) bool { return node.Address == added.Address && node.Name != added.Name }):
			return protocol.NewError(protocol.CodeConflict, "address %s belongs to another node", added.Address)
		}
	}
	return nil
}

// FinishRemoval ends the migration to StorageEpoch if that has drained a node. The leader proposes it once the
// remaining nodes have their archives and catalogs, which the ledger cannot observe.
type FinishRemoval struct {
	StorageEpoch uint64
}

func (c FinishRemoval) apply(tx *transaction) (protocol.Empty, error) {
	if drained := ListDrainedNodes(tx); len(drained) > 0 && alliance.get(tx).StorageEpoch == c.StorageEpoch {
		tx.finishMigration(drained)
	}
	return protocol.Empty{}, nil
}

// ListDrainedNodes returns the storage nodes whose removal needs only FinishRemoval.
func ListDrainedNodes(store kv.Reader) []protocol.Node {
	if !hasMigratedAllFiles(store) {
		return nil
	}
	record := alliance.get(store)
	return slices.DeleteFunc(
		record.StorageNodes,
		func(node protocol.Node) bool { return slices.Contains(record.NextStorageNodes, node) },
	)
}

func hasMigratedAllFiles(store kv.Reader) bool {
	record := alliance.getShared(store)
	return len(record.NextStorageNodes) > 0 &&
		layoutlog.GetTotals(store).CountFilesBeforeEpoch(record.StorageEpoch) == 0
}

// finishMigrationIfDone leaves a migration that removes a node to FinishRemoval, from ClusterVersion4 on.
func (tx *transaction) finishMigrationIfDone() {
	if !hasMigratedAllFiles(tx) {
		return
	}
	if drained := ListDrainedNodes(tx); len(drained) == 0 || !HasClusterVersion(tx, protocol.ClusterVersion4) {
		tx.finishMigration(drained)
	}
}

func (tx *transaction) finishMigration(removed []protocol.Node) {
	tx.replaceNodeMembers(protocol.RoleStorage, removed, nil)
	if HasClusterVersion(tx, protocol.ClusterVersion4) {
		for _, node := range removed {
			removedStorageNodes.set(tx, node.Name, true)
		}
	}
	tx.updateAlliance(func(record *allianceRecord) {
		record.StorageNodes = record.NextStorageNodes
		record.NextStorageNodes = nil
		record.EarlierStorageSets = nil
	})
	tx.recordAction(protocol.Event{}, "finished the migration to storage epoch %d", alliance.get(tx).StorageEpoch)
}
