package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

func TestRejectedBatchIsCollected(t *testing.T) {
	c := startCluster(t, 1)
	c.stopValidators()
	c.StartValidators(c.sites, func(*coordinatortest.Site, protocol.Assignment) bool { return false })
	release := c.publishUpload(c.nodes[0], c.newUpload(c.sites[0]))
	require.Equal(t, protocol.StateRejected, release.State)
	time.Sleep(3 * time.Second) // The node's collection delay is one second.

	layout := c.findLayout(release)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, layout.FileSize) })
}

// The default quota does not depend on the storage nodes' capacity.
func TestOneSiteWithinTheDefaultQuotaCannotFillTheStorage(t *testing.T) {
	const reservedSpace, freeSpace = 256 << 20, 1 << 20
	c := startCluster(t, 1)
	node := c.nodes[0]
	node.diskCapacity = reservedSpace + c.getStatus(t, node).StoredBytes + freeSpace
	c.restartNode(node)
	c.rowCount = 50_000
	c.publishBatches(node, 1)
	c.waitUntil(func(t *assert.CollectT) {
		_, err := c.sendUploadOnce(node, c.newUpload(c.sites[0]))
		require.Contains(t, []protocol.Code{protocol.CodeStorageFull, protocol.CodeOverQuota}, protocol.GetCode(err))
	})

	for index, hasProblem := range []bool{true, false} {
		problem, err := rpc.Call(
			t.Context(), c.sites[index].Client, node.Address, protocol.GetWriteProblem, protocol.Empty{})
		require.NoError(t, err)
		require.Equal(t, hasProblem, problem != "", problem)
	}
	_, err := c.sendUpload(node, c.newUpload(c.sites[1]))
	require.NoError(t, err)
}
