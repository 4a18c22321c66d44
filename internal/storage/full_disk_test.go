package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
)

// limitFreeSpace restarts nodes with freeBytes left for shards, and waits until the first node plans for it.
func (c *testCluster) limitFreeSpace(freeBytes int64, nodes ...*testNode) {
	c.waitForFullRedundancy(c.nodes...)
	for _, node := range nodes {
		node.diskCapacity = c.getStatus(c.t, node).StoredBytes + freeBytes
		c.restartNode(node)
	}
	c.waitUntil(func(t *assert.CollectT) {
		for _, observer := range c.nodes {
			for _, node := range nodes {
				require.True(t, observer.server.ReportsFullDisk(node.Name))
			}
		}
	})
}

func TestNewFilesDoNotUseTheReserveOfFullNodes(t *testing.T) {
	c := startCluster(t, 5)
	fullNodes := c.nodes[3:]
	c.limitFreeSpace(filestore.ReservedSpace/2, fullNodes...)
	storedBytes := c.getStatus(t, fullNodes[0]).StoredBytes
	c.publishBatches(c.nodes[0], 3)
	for range 20 {
		require.LessOrEqual(t, c.getStatus(t, fullNodes[0]).StoredBytes, storedBytes)
		time.Sleep(2 * waitInterval)
	}

	for _, node := range fullNodes {
		node.diskCapacity = 0
		c.restartNode(node)
	}
	c.waitForFullRedundancy(c.nodes...)
}

func TestClusterGrowsAfterTwoNodesHaveUsedTheirReserve(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.nodes[0], 3)
	c.limitFreeSpace(1<<20, c.nodes[3:]...)
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.nodes[0].stop()
	c.nodes[1].stop()
	c.requireAllFiles(added)
}
