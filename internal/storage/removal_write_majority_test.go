package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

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
