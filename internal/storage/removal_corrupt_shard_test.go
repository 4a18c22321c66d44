package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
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
		node.stop()
	}
}

func TestRemovalDoesNotRelyOnACorruptShard(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.nodes[0], 1)
	c.waitForFullRedundancy(c.nodes...)
	corruptSegments(t, c.nodes[2])

	c.removeAndStopNodes(c.nodes[:2]...)
	c.requireAllFiles(c.nodes[2])
}

func TestRemovalDoesNotRelyOnACorruptShardOfAFullNode(t *testing.T) {
	c := startCluster(t, 2)
	c.publishBatches(c.nodes[0], 1)
	c.fillNodes(0)
	c.waitForFullRedundancy(c.nodes...)
	corruptSegments(t, c.nodes[1])

	c.removeAndStopNodes(c.nodes[0])
	c.requireAllFiles(c.nodes[1])
}

func TestRemovalWaitsForAStoppedNodeWithTheLastIntactShard(t *testing.T) {
	c := startCluster(t, 2)
	c.publishBatches(c.nodes[0], 1)
	c.waitForFullRedundancy(c.nodes...)
	leaving, remaining := c.nodes[0], c.nodes[1]
	leaving.stop()
	corruptSegments(t, remaining)

	change := protocol.StorageChange{Remove: []string{leaving.Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	c.waitUntil(func(t *assert.CollectT) { require.NotEmpty(t, c.getStatus(t, remaining).LostBatches) })
	require.NotEmpty(t, c.GetDirectory().NextStorageNodes)

	c.restartNode(leaving)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
	leaving.stop()
	c.requireAllFiles(remaining)
}

func TestShrinkingToOneFullNodeRewritesNoIntactFile(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.nodes[0], 1)
	c.fillNodes(0)
	c.waitForFullRedundancy(c.nodes...)
	attempts := c.listBatchAttempts()

	c.removeAndStopNodes(c.nodes[0])
	c.removeAndStopNodes(c.nodes[1])
	require.ElementsMatch(t, attempts, c.listBatchAttempts())
	c.requireAllFiles(c.nodes[2])
}

func TestReplacementsAndGrowthOfASoleNodeFinish(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.nodes[0], 1)
	replaceNode := func(node *testNode) *testNode {
		added := c.startNewNode()
		c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}, Remove: []string{node.Name}})
		node.stop()
		return added
	}
	soleNode := replaceNode(c.nodes[0])
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	replacement := replaceNode(soleNode)
	c.requireAllFiles(added, replacement)
}
