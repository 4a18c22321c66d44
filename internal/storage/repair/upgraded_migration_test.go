package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/upgraded-migration-reports-missing-shards.md.
func TestFileOfAMigrationInterruptedBeforeAnUpgradeIsNotSkipped(t *testing.T) {
	nodes := []protocol.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}
	// Epoch 2 removed the first node, and epoch 3 interrupted it to remove the second.
	directory := &protocol.Directory{
		ClusterVersion: protocol.ClusterVersion3, StorageEpoch: 3, StorageNodes: nodes, NextStorageNodes: nodes[2:],
	}
	layout := &protocol.Layout{Epoch: 2, Nodes: protocol.ListNames(nodes[1:])}
	require.False(t, isSkippedLayout(layout, directory))

	directory.ClusterVersion = protocol.ClusterVersion4
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, isSkippedLayout(layout, directory)) })
}
