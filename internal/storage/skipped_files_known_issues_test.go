package storage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// The migration skips the calibration batches while they are unreadable, and does not move them afterwards.
func TestSkippedFileIsMovedAfterItsShardsReturn(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.nodes[0], 1)
	c.waitForFullRedundancy(c.nodes...)
	removed, remaining := c.nodes[:2], c.nodes[2:]
	for _, node := range removed {
		node.stop()
	}
	(&sealedCluster{testCluster: c}).deleteData("", remaining[1:]...)
	change := protocol.StorageChange{Remove: []string{removed[0].Name, removed[1].Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	c.waitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, remaining[1])
		require.Len(t, status.LostBatches, 1)
		require.EqualValues(t, 1, status.OutdatedLayoutCount)
	})

	for _, node := range removed {
		c.restartNode(node)
	}
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, c.GetDirectory().StorageNodes, len(remaining)) })
	c.waitForFullRedundancy(remaining...)

	expectedHolders := slices.Sorted(slices.Values(protocol.ListNames(c.GetDirectory().StorageNodes)))
	layouts := c.listLayouts()
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		for _, layout := range layouts {
			require.Equal(t, expectedHolders, layout.ListHolders(), "file %s", layout.FileDigest)
		}
	})
}
