package storage_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestALostBatchBlocksAMigrationOnlyUntilItsRecall(t *testing.T) {
	c := startCluster(t, 5)
	release := c.publishBatches(c.nodes[0], 1)
	c.waitForFullRedundancy(c.nodes...)
	for _, node := range c.nodes {
		node.stop()
	}
	remaining := c.nodes[:4]
	removed := c.nodes[4]
	for _, node := range remaining[1:] {
		require.NoError(t, os.Rename(node.dataDirectory, node.dataDirectory+".lost"))
	}
	for _, node := range remaining {
		c.restartNode(node)
	}
	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.ChangeStorageNodes,
		protocol.StorageChange{Remove: []string{removed.Name}},
	)
	c.waitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, remaining[1])
		require.Len(t, status.LostBatches, 1)
		require.Contains(t, status.LostBatches[0], "--release-id "+release.ReleaseID)
		require.EqualValues(t, 1, status.OutdatedLayoutCount, "the calibration batches do not block")
	})
	require.Len(t, c.GetDirectory().StorageNodes, 5)

	recall := protocol.RecallRequest{
		RequestID: "lost",
		Site:      release.Site,
		ReleaseID: release.ReleaseID,
		Reason:    "lost",
	}
	coordinatortest.Call(t, c.OperatorClient, protocol.Recall, recall)
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, c.GetDirectory().StorageNodes, 4) })
	c.waitForFullRedundancy(remaining...)

	// Nothing was deleted, so one returning disk restores the files.
	remaining[1].stop()
	require.NoError(t, os.RemoveAll(remaining[1].dataDirectory))
	require.NoError(t, os.Rename(remaining[1].dataDirectory+".lost", remaining[1].dataDirectory))
	c.restartNode(remaining[1])
	c.requireAllFiles(remaining[2])
}
