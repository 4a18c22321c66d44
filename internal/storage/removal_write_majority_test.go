package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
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
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5)
			injectFault(c)
			c.publishBatches(c.nodes[0], 1)

			change := protocol.StorageChange{Remove: []string{c.nodes[0].Name}}
			_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.ChangeStorageNodes, change)
			knownissue.ExpectFailure(t, func(t require.TestingT) { requireCode(t, protocol.CodeConflict, err) })
		})
	}
}
