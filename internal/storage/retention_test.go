package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

func TestRejectedBatchIsCollected(t *testing.T) {
	c := startCluster(t, 1)
	c.StopValidators()
	c.StartValidators(c.Sites, func(*coordinatortest.Site, protocol.Assignment) bool { return false })
	release := c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[0]))
	require.Equal(t, protocol.StateRejected, release.State)
	c.waitForBackgroundPasses()

	layout := c.findLayout(release)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, layout.FileSize) })
}

// The default quota does not depend on the storage nodes' capacity.
func TestOneSiteWithinTheDefaultQuotaCannotFillTheStorage(t *testing.T) {
	const reservedSpace, freeSpace = 256 << 20, 1 << 20
	c := startCluster(t, 1)
	node := c.Storage[0]
	node.Options.DiskCapacity = reservedSpace + c.getStatus(t, node).StoredBytes + freeSpace
	node.Restart()
	c.RowCount = 50_000
	c.publishBatches(node, 1)
	c.WaitUntil(func(t *assert.CollectT) {
		_, err := c.NewUpload(c.Sites[0]).SendOnce(c.t.Context(), node.Address)
		require.Contains(t, []protocol.Code{protocol.CodeStorageFull, protocol.CodeOverQuota}, protocol.GetCode(err))
	})

	for index, hasProblem := range []bool{true, false} {
		problem, err := rpc.Call(
			t.Context(), c.Sites[index].Client, node.Address, protocol.GetWriteProblem, protocol.Empty{})
		require.NoError(t, err)
		require.Equal(t, hasProblem, problem != "", problem)
	}
	_, err := c.NewUpload(c.Sites[1]).Send(c.t.Context(), node.Address)
	require.NoError(t, err)
}
