package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestRemovalMustLeaveAReachableMajority(t *testing.T) {
	c := startCluster(t, 5)
	c.Storage[3].Stop()
	c.Storage[4].Stop()
	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.ChangeStorageNodes, change)
	requireCode(t, protocol.CodeConflict, err)
	require.ErrorContains(t, err, c.Storage[4].Name)
	require.Equal(t, c.StorageNodes, c.GetDirectory().GetTargetNodes())

	c.changeNodes(protocol.StorageChange{Remove: []string{c.Storage[4].Name}})
	c.changeNodes(change)
	c.publishBatches(c.Storage[1], 1)
}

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

// Only the last two nodes would keep a write quorum. The firewall that blocks their peers may block the sites too.
func TestRemovalDoesNotRelyOnWritersThatMostNodesCannotDial(t *testing.T) {
	c := startCluster(t, 5)
	for _, node := range c.Storage[:3] {
		node.Stop()
		c.blockConnections(node.Name, c.Storage[3:]...)
		node.Restart()
	}
	c.WaitUntil(func(t *assert.CollectT) {
		for index, expectedCount := range []int{2, 2, 2, 0, 0} {
			require.Len(t, c.getStatus(t, c.Storage[index]).UnwritableNodes, expectedCount)
		}
	})
	c.publishBatches(c.Storage[0], 1)

	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.ChangeStorageNodes, change)
	requireCode(t, protocol.CodeConflict, err)
}

func TestRemovalMustLeaveAConnectedWritableMajority(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"full": func(c *testCluster) { c.limitFreeSpace(1<<20, c.Storage[3:]...) },
		"partitioned": func(c *testCluster) {
			for index, node := range c.Storage {
				targets := c.Storage[3:]
				if index >= 3 {
					targets = c.Storage[:3]
				}
				node.Stop()
				c.blockConnections(node.Name, targets...)
				node.Restart()
			}
			c.WaitUntil(func(t *assert.CollectT) {
				for _, node := range c.Storage[:3] {
					require.Len(t, c.getStatus(t, node).UnwritableNodes, 2)
				}
			})
		},
		"down, and the leader cannot dial the removed node": func(c *testCluster) {
			c.StopCoordinator(0)
			c.blockConnections(c.Coordinators[0].Name, c.Storage[0])
			c.RestartCoordinator(0)
			c.GetDirectory()
			c.stopLastTwoNodes()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5)
			injectFault(c)
			c.publishBatches(c.Storage[0], 1)

			change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
			_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.ChangeStorageNodes, change)
			requireCode(t, protocol.CodeConflict, err)
			require.ErrorContains(t, err, c.Storage[4].Name)
			require.Equal(t, c.StorageNodes, c.GetDirectory().GetTargetNodes())

			change = protocol.StorageChange{Remove: []string{c.Storage[4].Name}}
			c.startChange(change)
			c.publishBatches(c.Storage[0], 1)
		})
	}
}

// stopLastTwoNodes returns once the heartbeats of the first three of five nodes have failed.
func (c *testCluster) stopLastTwoNodes() {
	c.Storage[3].Stop()
	c.Storage[4].Stop()
	c.WaitUntil(func(t *assert.CollectT) {
		for _, node := range c.Storage[:3] {
			require.Len(t, c.getStatus(t, node).UnwritableNodes, 2)
		}
	})
}

// keepOnlyArchives restarts nodes without their shards, so that commands are still acknowledged.
func (c *testCluster) keepOnlyArchives(nodes ...*testNode) {
	for _, node := range nodes {
		node.Mode = coordinatortest.ArchiveOnly
		node.Restart()
		node.Mode = coordinatortest.FullStorage
	}
}

func TestThirdDeadNodeIsRemovableBeforeItsHeartbeatFails(t *testing.T) {
	c := startCluster(t, 5)
	c.stopLastTwoNodes()
	c.keepOnlyArchives(c.Storage[3:]...)
	c.publishBatches(c.Storage[0], 1)
	c.Storage[0].Stop()
	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	c.startChange(change)
}

func TestWritableNodeIsReplaceableWhileTwoNodesAreFull(t *testing.T) {
	c := startCluster(t, 5)
	c.limitFreeSpace(1<<20, c.Storage[3:]...)
	c.publishBatches(c.Storage[0], 1)
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	c.changeNodes(protocol.StorageChange{Remove: []string{c.Storage[0].Name}})
	c.publishBatches(c.Storage[1], 1)
}
