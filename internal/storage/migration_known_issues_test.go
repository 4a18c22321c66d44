package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

func TestReplacementInAFullClusterFinishesWhileOneNodeHasNoReserve(t *testing.T) {
	c := startCluster(t, 6)
	c.limitFreeSpace(exhaustedFreeBytes, c.nodes[5])
	c.publishBatches(c.nodes[0], 3)
	c.setDiskCapacity(fullFreeBytes, c.nodes[:5]...)
	c.waitUntil(func(t *assert.CollectT) {
		for _, observer := range c.nodes {
			for _, node := range c.nodes {
				require.True(t, observer.server.ReportsFullDisk(node.Name))
			}
		}
	})
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	change := protocol.StorageChange{Remove: []string{c.nodes[0].Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	time.Sleep(reencodingPassTime)
	nextNodes := c.GetDirectory().NextStorageNodes
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, nextNodes) })
}
