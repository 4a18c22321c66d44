package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/ledgerbackup"
)

func TestLostFilesThatFillTheQueueBlockNoLaterRepair(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.Storage...)
	for _, node := range c.Storage {
		node.Options.RepairQueueSize = calibrationCount - 1
	}
	c.detachDisks(c.Storage[1:]...)
	c.waitForLostFiles(c.Storage[1], calibrationCount)
	release := c.publishBatches(c.Storage[0], 1)
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, 2, c.findLayout(release).DataShardCount) })

	for _, node := range c.Storage[1:] {
		node.Stop()
		c.EraseDisk(node.Name)
		node.Restart()
		c.WaitUntil(func(t *assert.CollectT) {
			status := c.getStatus(t, node)
			require.Positive(t, status.RepairedShardCount)
			require.EqualValues(t, calibrationCount, status.MissingShardCount)
		})
		require.Error(t, node.Server.CheckReadiness(t.Context()))
	}
	c.Storage[0].Stop()
	require.NoError(t, c.downloadFile(c.Reader, c.Storage[1].Address, release.FileDigest, ""))
}

func TestPostponedRepairsResumeOnceADiskReturns(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.Storage...)
	c.Storage[4].Options.RepairQueueSize = 1
	c.detachDisks(c.Storage[1:]...)
	c.waitForLostFiles(c.Storage[4], calibrationCount)
	c.attachDisk(c.Storage[1])
	c.waitForFullRedundancy(c.Storage...)
}

func TestScrubDoesNotWaitForTheSearchForOrphans(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.Storage...)
	node := c.Storage[0]
	node.Stop()
	corruptSegments(t, node)
	node.Options.OrphanCheckRate = 1e-6
	node.Restart()
	c.WaitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, node)
		require.Positive(t, status.ScrubPassCount)
		require.EqualValues(t, calibrationCount, status.RepairedShardCount)
	})
}

func TestLostTilesAreRestoredAndCopiedWhileANodeIsPaused(t *testing.T) {
	c := startSealedCluster(t, 3)
	c.stopSealing()
	directory := c.saveTiles()
	c.deleteData("shards", c.Storage...)
	c.Storage[0].IsPaused.Store(true)
	defer c.Storage[0].IsPaused.Store(false)
	counts, err := ledgerbackup.RestoreTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	require.Positive(t, counts.CopiedCount)

	// A new leader asks the paused node first.
	c.RestartCoordinator(0)
	copied, err := ledgerbackup.DownloadTiles(t.Context(), c.OperatorClient, t.TempDir())
	require.NoError(t, err)
	require.Equal(t, counts.TotalCount, copied.CopiedCount)
}
