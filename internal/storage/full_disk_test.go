package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
)

// limitFreeSpace restarts nodes with freeBytes left for shards, and waits until the first node plans for it.
func (c *testCluster) limitFreeSpace(freeBytes int64, nodes ...*testNode) {
	c.waitForFullRedundancy(c.Storage...)
	for _, node := range nodes {
		node.Options.DiskCapacity = c.getStatus(c.t, node).StoredBytes + freeBytes
		node.Restart()
	}
	c.WaitUntil(func(t *assert.CollectT) {
		for _, observer := range c.Storage {
			for _, node := range nodes {
				require.True(t, observer.Server.ReportsFullDisk(node.Name))
			}
		}
	})
}

func TestNewFilesDoNotUseTheReserveOfFullNodes(t *testing.T) {
	c := startCluster(t, 5)
	fullNodes := c.Storage[3:]
	c.limitFreeSpace(filestore.ReservedSpace/2, fullNodes...)
	storedBytes := c.getStatus(t, fullNodes[0]).StoredBytes
	c.publishBatches(c.Storage[0], 3)
	c.waitForBackgroundPasses()
	require.LessOrEqual(t, c.getStatus(t, fullNodes[0]).StoredBytes, storedBytes)
	require.Zero(t, c.getStatus(t, fullNodes[0]).CollectedShardCount)

	for _, node := range fullNodes {
		node.Options.DiskCapacity = 0
		node.Restart()
	}
	c.waitForFullRedundancy(c.Storage...)
}

func TestClusterGrowsAfterTwoNodesHaveUsedTheirReserve(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.Storage[0], 3)
	c.limitFreeSpace(1<<20, c.Storage[3:]...)
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.Storage[0].Stop()
	c.Storage[1].Stop()
	c.requireAllFiles(added)
}
