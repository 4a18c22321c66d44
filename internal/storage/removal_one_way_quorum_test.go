package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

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
