package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/storage/upgraded-migration-reports-missing-shards.md.
func TestFileOfAMigrationInterruptedBeforeAnUpgradeIsNotSkipped(t *testing.T) {
	nodes := []protocol.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}
	// Epoch 2 removed the first node, and epoch 3 interrupted it to remove the second.
	directory := &protocol.Directory{
		ClusterVersion: protocol.ClusterVersion3, StorageEpoch: 3, StorageNodes: nodes, NextStorageNodes: nodes[2:],
	}
	layout := &protocol.Layout{Epoch: 2, Nodes: protocol.ListNames(nodes[1:])}
	require.False(t, isSkippedLayout(layout, directory))

	directory.ClusterVersion = protocol.ClusterVersion4
	require.False(t, isSkippedLayout(layout, directory))
	// Every epoch had the last node.
	skipped := &protocol.Layout{Epoch: 2, Nodes: protocol.ListNames(nodes[:4])}
	require.True(t, isSkippedLayout(skipped, directory))

	// After the upgrade, epoch 4 interrupts the migration again to add a node.
	directory.StorageEpoch, directory.EarlierStorageSets = 4, [][]protocol.Node{nodes, nodes[2:]}
	directory.NextStorageNodes = protocol.MergeNodes(nodes[2:], []protocol.Node{{Name: "f"}})
	require.False(t, isSkippedLayout(layout, directory))
	require.True(t, isSkippedLayout(skipped, directory))
}
