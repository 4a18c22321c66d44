package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// removeAndStopNodes returns once the migration has finished and nodes are stopped.
func (c *testCluster) removeAndStopNodes(nodes ...*testNode) {
	var change protocol.StorageChange
	for _, node := range nodes {
		change.Remove = append(change.Remove, node.Name)
	}
	c.changeNodes(change)
	for _, node := range nodes {
		node.Stop()
	}
}

func TestRemovalDoesNotRelyOnACorruptShard(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)
	corruptSegments(t, c.Storage[2])

	c.removeAndStopNodes(c.Storage[:2]...)
	c.requireAllFiles(c.Storage[2])
}

func TestRemovalDoesNotRelyOnACorruptShardOfAFullNode(t *testing.T) {
	c := startCluster(t, 2)
	c.publishBatches(c.Storage[0], 1)
	c.fillNodes(0)
	c.waitForFullRedundancy(c.Storage...)
	corruptSegments(t, c.Storage[1])

	c.removeAndStopNodes(c.Storage[0])
	c.requireAllFiles(c.Storage[1])
}

func TestRemovalWaitsForAStoppedNodeWithTheLastIntactShard(t *testing.T) {
	c := startCluster(t, 2)
	c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)
	leaving, remaining := c.Storage[0], c.Storage[1]
	leaving.Stop()
	corruptSegments(t, remaining)

	change := protocol.StorageChange{Remove: []string{leaving.Name}}
	c.startChange(change)
	c.WaitUntil(func(t *assert.CollectT) { require.NotEmpty(t, c.getStatus(t, remaining).LostBatches) })
	require.NotEmpty(t, c.GetDirectory().NextStorageNodes)

	leaving.Restart()
	c.waitForMigration()
	leaving.Stop()
	c.requireAllFiles(remaining)
}

func TestShrinkingToOneFullNodeRewritesNoIntactFile(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], 1)
	c.fillNodes(0)
	c.waitForFullRedundancy(c.Storage...)
	attempts := c.listBatchAttempts()

	c.removeAndStopNodes(c.Storage[0])
	c.removeAndStopNodes(c.Storage[1])
	require.ElementsMatch(t, attempts, c.listBatchAttempts())
	c.requireAllFiles(c.Storage[2])
}

func TestReplacementsAndGrowthOfASoleNodeFinish(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	replaceNode := func(node *testNode) *testNode {
		added := c.startNewNode()
		c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}, Remove: []string{node.Name}})
		node.Stop()
		return added
	}
	soleNode := replaceNode(c.Storage[0])
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	replacement := replaceNode(soleNode)
	c.requireAllFiles(added, replacement)
}
