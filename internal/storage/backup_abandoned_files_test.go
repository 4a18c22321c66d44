package storage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPoolBackupCopiesAFileThatReturnsAfterItsAbandonment(t *testing.T) {
	c, location := startCluster(t, 1), newBackupLocation(t)
	node := c.Storage[0]
	c.publishBatches(node, 2)
	lostCount := len(c.acknowledged)
	c.detachDisks(node)
	c.abandonFiles(node, lostCount)
	// This batch shares a pack with the abandoned ones, and then only that pack has it.
	c.publishUpload(node, c.NewUpload(c.Sites[2]))
	require.EqualValues(t, lostCount, c.createBackup(location).AbandonedFileCount)

	c.attachDisk(node)
	c.WaitUntil(func(t *assert.CollectT) { require.False(t, slices.ContainsFunc(c.listLayouts(), isAbandoned)) })
	require.EqualValues(t, lostCount, c.createBackup(location).CopiedFileCount)
	report := c.verifyBackup(location)
	require.Empty(t, report.Problems)
	require.Zero(t, report.AbandonedFileCount)
	require.Zero(t, c.createBackup(location).CopiedFileCount)

	c.deleteData("shards", node)
	require.Empty(t, c.restoreFiles(location).Problems)
	c.requireAllFiles(node)
}
