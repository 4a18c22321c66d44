package storage_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

// The migration skips the calibration batches while they are unreadable. Only the removed nodes make them readable.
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
	for _, layout := range layouts {
		require.Equal(t, expectedHolders, layout.ListHolders(), "file %s", layout.FileDigest)
	}
	c.requireAllFiles(remaining...)
}

func TestSkippedFileIsMovedAfterTheMigrationAndARestart(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.nodes[0], 1)
	c.recallSite(c.sites[0])
	c.waitForFullRedundancy(c.nodes...)
	for _, node := range c.nodes[1:] {
		node.stop()
		require.NoError(t, os.Rename(node.dataDirectory, node.dataDirectory+".lost"))
	}
	for _, node := range c.nodes[1:] {
		c.restartNode(node)
	}
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.waitForFullRedundancy(c.nodes...)

	// One disk returns. With two nodes down, the files are readable, but cannot be re-encoded.
	for _, node := range c.nodes {
		node.stop()
	}
	require.NoError(t, os.RemoveAll(c.nodes[1].dataDirectory))
	require.NoError(t, os.Rename(c.nodes[1].dataDirectory+".lost", c.nodes[1].dataDirectory))
	for _, node := range []*testNode{c.nodes[0], c.nodes[1], c.nodes[2], added} {
		c.restartNode(node)
	}
	c.requireAllFiles(added)
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range []*testNode{c.nodes[0], added} {
			require.EqualValues(t, len(c.acknowledged), c.getStatus(t, node).MissingShardCount)
		}
	})

	c.restartNode(c.nodes[3])
	c.restartNode(c.nodes[4])
	c.waitForFullRedundancy(c.nodes...)
	for _, layout := range c.listLayouts() {
		require.Len(t, layout.ListHolders(), len(c.nodes), "file %s", layout.FileDigest)
	}
	c.nodes[0].stop()
	c.nodes[1].stop()
	c.requireAllFiles(added)
}
