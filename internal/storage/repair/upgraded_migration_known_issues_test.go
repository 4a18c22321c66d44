package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/storage/upgraded-migration-reports-missing-shards.md.
func TestFileOfARemovalCanceledBeforeAnUpgradeIsNotSkipped(t *testing.T) {
	nodes := []protocol.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}
	// Epoch 2 removed the last node, and epoch 3 added it again before it had left.
	directory := &protocol.Directory{
		ClusterVersion: protocol.ClusterVersion4, StorageEpoch: 3, StorageNodes: nodes, NextStorageNodes: nodes,
	}
	layout := &protocol.Layout{Epoch: 2, Nodes: protocol.ListNames(nodes[:3])}
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, isSkippedLayout(layout, directory)) })
}
