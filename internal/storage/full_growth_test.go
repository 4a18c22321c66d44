package storage_test

import (
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// A node with fullFreeBytes takes only re-encoded files, one with shrinkingFreeBytes only smaller shards,
	// and one with exhaustedFreeBytes no shard.
	fullFreeBytes      = 200 << 20
	shrinkingFreeBytes = 40 << 20
	exhaustedFreeBytes = 20 << 20
)

// fillNodes leaves the last exhaustedCount nodes without a reserve, and the others full.
func (c *testCluster) fillNodes(exhaustedCount int) {
	fullCount := len(c.Storage) - exhaustedCount
	c.waitForFullRedundancy(c.Storage...)
	for index, node := range c.Storage {
		node.Options.DiskCapacity = fullFreeBytes
		if index >= fullCount {
			node.Options.DiskCapacity = exhaustedFreeBytes
		}
		node.Stop()
	}
	for _, node := range c.Storage {
		node.Restart()
	}
	c.WaitUntil(func(t *assert.CollectT) {
		for _, observer := range c.Storage {
			for _, node := range c.Storage {
				require.True(t, observer.Server.ReportsFullDisk(node.Name))
			}
		}
	})
}

func (c *testCluster) setDiskCapacity(capacity int64, nodes ...*testNode) {
	for _, node := range nodes {
		node.Options.DiskCapacity = capacity
		node.Restart()
	}
}

// listBatchLayouts omits models and tiles, which may be written while nodes restart.
func (c *testCluster) listBatchLayouts() []protocol.Layout {
	return slices.DeleteFunc(c.listLayouts(), func(layout protocol.Layout) bool {
		return !slices.Contains(c.acknowledged, layout.FileDigest)
	})
}

func (c *testCluster) listBatchAttempts() (attempts []protocol.Attempt) {
	for _, layout := range c.listBatchLayouts() {
		attempts = append(attempts, layout.Attempt)
	}
	return attempts
}

func requireDataShardCount(t require.TestingT, expected int, layouts []protocol.Layout) {
	require.NotEmpty(t, layouts)
	for _, layout := range layouts {
		require.Equal(t, expected, layout.DataShardCount, "%+v", layout)
	}
}

func TestReencodingResumesOnceNodesRegainTheirReserve(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.Storage[0], 6)
	c.fillNodes(2)
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	c.waitForBackgroundPasses()

	c.setDiskCapacity(fullFreeBytes, c.Storage[3:5]...)
	c.WaitUntil(func(t *assert.CollectT) { requireDataShardCount(t, 3, c.listBatchLayouts()) })
}

func TestAddingANodeRewritesNoFileWhileTwoNodesHaveNoReserve(t *testing.T) {
	c := startCluster(t, 6)
	c.fillNodes(2)
	attempts := c.listBatchAttempts()
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	require.ElementsMatch(t, attempts, c.listBatchAttempts())
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(added)
}

// The files of a cluster's last days have no shard on the nodes that were full first.
func TestFullNodesWriteNothingWhileAnAddedNodeIsNotRunning(t *testing.T) {
	c := startCluster(t, 6)
	c.limitFreeSpace(fullFreeBytes, c.Storage[4:]...)
	c.publishBatches(c.Storage[0], 3)
	c.setDiskCapacity(fullFreeBytes, c.Storage[:4]...)
	c.waitForBackgroundPasses()
	attempts := c.listBatchAttempts()
	added := c.startNewNode()
	added.Stop()
	change := protocol.StorageChange{Add: []protocol.Node{added.Node}}
	c.startChange(change)
	c.waitForBackgroundPasses()

	added.Restart()
	c.waitForMigration()
	require.ElementsMatch(t, attempts, c.listBatchAttempts())
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(added)
}

func TestRemovalWritesNoOversizedShardToAFullNode(t *testing.T) {
	c := startCluster(t, 6)
	c.fillNodes(2)
	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	c.startChange(change)
	c.waitForBackgroundPasses()
	requireDataShardCount(t, 3, c.listBatchLayouts())

	c.setDiskCapacity(fullFreeBytes, c.Storage[4])
	c.waitForMigration()
	requireDataShardCount(t, 2, c.listBatchLayouts())
}

func TestRemovalFromAFullClusterProceedsWithOneNodeDown(t *testing.T) {
	c := startCluster(t, 7)
	c.fillNodes(0)
	c.Storage[1].Stop()
	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	c.startChange(change)
	c.waitForMigration()
	c.Storage[0].Stop()
	c.Storage[2].Stop()
	c.requireAllFiles(c.Storage[6])
}

// startRemovalWithoutSpaceForLargerShards removes one of seven nodes while c.Storage[1] is down.
func startRemovalWithoutSpaceForLargerShards(t *testing.T) *testCluster {
	c := startCluster(t, 7)
	c.publishBatches(c.Storage[0], 3)
	c.limitFreeSpace(100<<20, c.Storage...)
	c.Storage[1].Stop()
	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	c.startChange(change)
	c.waitForBackgroundPasses()
	return c
}

func TestLargerShardsLeavePartOfTheReserve(t *testing.T) {
	c := startRemovalWithoutSpaceForLargerShards(t)
	requireDataShardCount(t, 3, c.listBatchLayouts())
	c.Storage[1].Restart()
	c.waitForMigration()
}

// Fewer holders need larger shards, so the removal cannot proceed.
func TestRemovalWithoutSpaceForLargerShardsNamesTheMissingBytes(t *testing.T) {
	c := startRemovalWithoutSpaceForLargerShards(t)
	err := c.removeNode(c.Storage[0], nil)
	require.Error(t, err)
	match := regexp.MustCompile(`lacks up to (\d+) bytes`).FindStringSubmatch(err.Error())
	require.NotNil(t, match, "%v", err)
	missingBytes, err := strconv.ParseInt(match[1], 10, 64)
	require.NoError(t, err)
	for _, node := range c.Storage[2:] {
		c.setDiskCapacity(node.Options.DiskCapacity+missingBytes, node)
	}
	c.waitForMigration()
}

// replaceNodeOfFullCluster replaces the first of six nodes. The last exhaustedCount have no reserve, and the
// last one lacks the newest files.
func replaceNodeOfFullCluster(t *testing.T, exhaustedCount int) *testCluster {
	c := startCluster(t, 6)
	c.limitFreeSpace(exhaustedFreeBytes, c.Storage[5])
	c.publishBatches(c.Storage[0], 3)
	c.setDiskCapacity(fullFreeBytes, c.Storage[:6-exhaustedCount]...)
	c.setDiskCapacity(exhaustedFreeBytes, c.Storage[6-exhaustedCount:5]...)
	c.WaitUntil(func(t *assert.CollectT) {
		for _, observer := range c.Storage {
			for _, node := range c.Storage {
				require.True(t, observer.Server.ReportsFullDisk(node.Name))
			}
		}
	})
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	c.startChange(change)
	c.waitForMigration()
	return c
}

func TestReplacementInAFullClusterFinishesWhileOneNodeHasNoReserve(t *testing.T) {
	c := replaceNodeOfFullCluster(t, 1)
	// The new membership tolerates fewer faults, so the rewritten files regain their data shard count.
	c.WaitUntil(func(t *assert.CollectT) { requireDataShardCount(t, 3, c.listBatchLayouts()) })
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(c.Storage[6])
}

func TestReplacementInAFullClusterFinishesWhileTwoNodesHaveNoReserve(t *testing.T) {
	c := replaceNodeOfFullCluster(t, 2)
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(c.Storage[6])
}

func TestOneAddedNodeFreesSpaceWhileTwoNodesHaveNoReserve(t *testing.T) {
	c := startCluster(t, 5)
	c.fillNodes(2)
	c.setDiskCapacity(shrinkingFreeBytes, c.Storage[3:]...)
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.WaitUntil(func(t *assert.CollectT) { requireDataShardCount(t, 3, c.listBatchLayouts()) })
	c.Storage[0].Stop()
	c.Storage[1].Stop()
	c.requireAllFiles(added)
}
