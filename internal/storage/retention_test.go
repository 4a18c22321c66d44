package storage_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// P2 covers every acknowledged batch, and auditors need the rejected ones as evidence.
func TestRejectedBatchStaysReadable(t *testing.T) {
	c := startCluster(t, 1)
	c.StopValidators()
	c.StartValidators(c.Sites, func(*coordinatortest.Site, protocol.Assignment) bool { return false })
	release := c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[0]))
	require.Equal(t, protocol.StateRejected, release.State)
	c.waitForBackgroundPasses()
	c.requireAllFiles(c.Storage[0])
}

// The default quota does not depend on the storage nodes' capacity.
func TestOneSiteWithinTheDefaultQuotaCannotFillTheStorage(t *testing.T) {
	const freeSpace = 1 << 20
	c := startCluster(t, 1)
	node := c.Storage[0]
	node.Options.DiskCapacity = filestore.ReservedSpace + c.getStatus(t, node).StoredBytes + freeSpace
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

func TestWritesContinueAfterTheLedgerHasExpiredAttempts(t *testing.T) {
	c := startCluster(t, 1)
	attemptCount := 0
	minTimeMs := time.Now().Add(time.Hour).UnixMilli()
	// The ledger answers so after its clock was far ahead, or if that of the node is far behind.
	register := func(_ context.Context, layout protocol.Layout) error {
		attemptCount++
		if layout.AttemptID.GetStartTimeMs() >= minTimeMs {
			return nil
		}
		return &protocol.Error{Code: protocol.CodeOutdatedLayout, MinAttemptTimeMs: minTimeMs}
	}
	require.NoError(t, c.Storage[0].Server.StoreFile(t.Context(), filecache.NewFile([]byte("file")), register))
	require.Equal(t, 2, attemptCount)
}
