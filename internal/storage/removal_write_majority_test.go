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
		"full": func(c *testCluster) { c.limitFreeSpace(1<<20, c.nodes[3:]...) },
		"partitioned": func(c *testCluster) {
			for index, node := range c.nodes {
				targets := c.nodes[3:]
				if index >= 3 {
					targets = c.nodes[:3]
				}
				node.stop()
				c.blockConnections(node.Name, targets...)
				c.restartNode(node)
			}
			c.waitUntil(func(t *assert.CollectT) {
				for _, node := range c.nodes[:3] {
					require.Len(t, c.getStatus(t, node).UnwritableNodes, 2)
				}
			})
		},
		"down, and the leader cannot dial the removed node": func(c *testCluster) {
			c.StopCoordinator(0)
			c.blockConnections(c.Coordinators[0].Name, c.nodes[0])
			c.RestartCoordinator(0)
			c.stopLastTwoNodes()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5)
			injectFault(c)
			c.publishBatches(c.nodes[0], 1)

			change := protocol.StorageChange{Remove: []string{c.nodes[0].Name}}
			_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.ChangeStorageNodes, change)
			requireCode(t, protocol.CodeConflict, err)
			require.ErrorContains(t, err, c.nodes[4].Name)
			require.Equal(t, c.StorageNodes, c.GetDirectory().GetTargetNodes())

			change = protocol.StorageChange{Remove: []string{c.nodes[4].Name}}
			coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
			c.publishBatches(c.nodes[0], 1)
		})
	}
}

// stopLastTwoNodes returns once the heartbeats of the first three of five nodes have failed.
func (c *testCluster) stopLastTwoNodes() {
	c.nodes[3].stop()
	c.nodes[4].stop()
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.nodes[:3] {
			require.Len(t, c.getStatus(t, node).UnwritableNodes, 2)
		}
	})
}

func TestThirdDeadNodeIsRemovableBeforeItsHeartbeatFails(t *testing.T) {
	c := startCluster(t, 5)
	c.stopLastTwoNodes()
	c.publishBatches(c.nodes[0], 1)
	c.nodes[0].stop()
	change := protocol.StorageChange{Remove: []string{c.nodes[0].Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
}

func TestWritableNodeIsReplaceableWhileTwoNodesAreFull(t *testing.T) {
	c := startCluster(t, 5)
	c.limitFreeSpace(1<<20, c.nodes[3:]...)
	c.publishBatches(c.nodes[0], 1)
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	c.changeNodes(protocol.StorageChange{Remove: []string{c.nodes[0].Name}})
	c.publishBatches(c.nodes[1], 1)
}
