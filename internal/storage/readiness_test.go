package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func (c *testCluster) waitForReadiness(node *testNode) {
	c.t.Helper()
	c.WaitUntil(func(t *assert.CollectT) { require.NoError(t, node.Server.CheckReadiness(c.t.Context())) })
}

func TestRolloutOfEmptyDisksThatFollowsReadinessLosesNoFile(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], 3)
	for _, node := range c.Storage {
		c.deleteData("", node)
		c.waitForReadiness(node)
	}
	c.requireAllFiles(c.Storage...)
}

func TestNodeIsReadyOnlyWithItsShards(t *testing.T) {
	c := startCluster(t, 3)
	node := c.Storage[0]
	c.waitForFullRedundancy(c.Storage...)
	c.waitForReadiness(node)

	// A full disk cannot take the repairs.
	c.setDiskCapacity(fullFreeBytes, node)
	c.waitForReadiness(node)
	segments, err := filepath.Glob(filepath.Join(node.DataDirectory, "shards", "*.segment"))
	require.NoError(t, err)
	for _, path := range segments {
		require.NoError(t, os.Remove(path))
	}
	c.WaitUntil(func(t *assert.CollectT) { require.Positive(t, c.getStatus(t, node).MissingShardCount) })
	c.WaitUntil(func(t *assert.CollectT) {
		requireCode(t, protocol.CodeNotReady, node.Server.CheckReadiness(c.t.Context()))
	})
	c.setDiskCapacity(0, node)
	c.waitForReadiness(node)
	require.Zero(t, c.getStatus(t, node).MissingShardCount)

	c.StopCoordinator(0)
	c.WaitUntil(func(t *assert.CollectT) { require.True(t, c.getStatus(t, node).IsLagging) })
	require.NoError(t, node.Server.CheckReadiness(t.Context()))
	node.Restart()
	require.Error(t, node.Server.CheckReadiness(t.Context()), "the disk may be an old one")
}
