package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestFullDiskServesPinnedVersionsAfterARotation(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Storage[0]
	release := c.publishBatches(node, 1)
	c.waitForFullRedundancy(node)
	node.Stop()
	// An index that cannot write its probe file stays read-only, as on a full disk.
	probePath := filepath.Join(node.DataDirectory, "catalog", "probe")
	require.NoError(t, os.RemoveAll(probePath))
	require.NoError(t, os.Mkdir(probePath, 0o700))
	node.Restart()
	requireCheckpoint := func(t *assert.CollectT) {
		request := protocol.CheckpointRequest{Version: release.Version}
		_, err := rpc.Call(c.t.Context(), c.Reader, node.Address, protocol.GetCheckpoint, request)
		require.NoError(t, err)
	}
	require.NoError(t, c.OperatorClient.RotateKeys(t.Context()))
	c.WaitUntil(requireCheckpoint)

	require.NoError(t, c.OperatorClient.RetireKeys(t.Context(), true))
	c.WaitUntil(func(t *assert.CollectT) {
		require.NoError(t, c.OperatorClient.ExchangeKeyHistory(c.t.Context(), node.Address))
		require.NoError(t, c.downloadFile(c.Reader, node.Address, release.FileDigest, ""))
	})
	require.EventuallyWithT(t, requireCheckpoint, 3*protocol.PollTimeout, waitInterval)
}
