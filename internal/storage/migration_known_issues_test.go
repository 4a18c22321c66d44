package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

func TestUnresumedRestoreAccumulatesNoShards(t *testing.T) {
	c := startCluster(t, 6)
	c.publishBatches(c.nodes[0], 6)
	c.waitForFullRedundancy(c.nodes...)
	initialBytes := c.getStatus(t, c.nodes[0]).StoredBytes
	c.StopCoordinator(0)
	require.NoError(t, coordinator.RestoreLedger(t.Context(), c.GetProfileDirectory(c.Coordinators[0].Name), nil))
	c.RestartCoordinator(0)
	for hasMore := true; hasMore; {
		hasMore = coordinatortest.Call(t, c.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{}).HasMore
	}
	change := protocol.StorageChange{Remove: []string{c.nodes[5].Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)

	// One rewrite of every file, from k = 3 to k = 2, would leave 2.5 times initialBytes.
	knownissue.ExpectFailure(t, func(expected require.TestingT) {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			require.Less(expected, c.getStatus(t, c.nodes[0]).StoredBytes, 4*initialBytes)
		}
	})
}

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
