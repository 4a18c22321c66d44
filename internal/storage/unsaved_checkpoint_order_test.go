package storage_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestOlderCheckpointDoesNotReplaceAnUnsavedOne(t *testing.T) {
	c := startCluster(t, 3)
	versions := map[*testNode]int64{}
	for index, node := range c.Storage[:2] {
		versions[node] = c.publishBatches(node, 1).Version
		c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, versions[node], c.getStatus(t, node).Version) })
		node.Stop()
		// An index that cannot write its probe file stays read-only, as on a full disk.
		probePath := filepath.Join(node.DataDirectory, "catalog", "probe")
		require.NoError(t, os.RemoveAll(probePath))
		require.NoError(t, os.Mkdir(probePath, 0o700))
		if index == 1 {
			// The node also asks itself. Without that call, the order of the responses does not matter.
			c.blockConnections(node.Name, node)
		}
		node.Restart()
	}
	fetchCheckpoint := func(node *testNode) error {
		request := protocol.CheckpointRequest{Version: versions[node]}
		_, err := rpc.Call(t.Context(), c.Reader, node.Address, protocol.GetCheckpoint, request)
		return err
	}
	requireCheckpoints := func(t *assert.CollectT) {
		for node := range versions {
			require.NoError(t, c.OperatorClient.ExchangeKeyHistory(c.t.Context(), node.Address))
			require.NoError(t, fetchCheckpoint(node))
		}
	}
	require.NoError(t, c.OperatorClient.RotateKeys(t.Context()))
	c.WaitUntil(requireCheckpoints)
	require.NoError(t, c.OperatorClient.RetireKeys(t.Context(), true))
	c.WaitUntil(requireCheckpoints)

	c.StopCoordinator(0)
	c.Storage[2].Stop()
	var err error
	for deadline := time.Now().Add(20 * time.Second); err == nil && time.Now().Before(deadline); {
		time.Sleep(waitInterval)
		err = fetchCheckpoint(c.Storage[1])
	}
	require.NoError(t, err)
}
