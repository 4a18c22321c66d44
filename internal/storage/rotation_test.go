package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestNodesWithoutAPoolKeyServePinnedVersionsWithoutCoordinators(t *testing.T) {
	c := startCluster(t, 3)
	early := c.publishBatches(c.Storage[0], 2)
	require.NoError(t, c.OperatorClient.RotateKeys(t.Context()))
	c.WaitUntil(func(collect *assert.CollectT) {
		outdated := coordinatortest.Call(t, c.OperatorClient, protocol.GetKeyStatus, protocol.Empty{}).
			ListOutdatedMembers()
		for _, node := range c.Storage {
			require.NotContains(collect, outdated, node.Name)
		}
	})
	require.NoError(t, c.OperatorClient.RetireKeys(t.Context(), true))
	late := c.publishBatches(c.Storage[0], 2)
	pool, err := client.Open(c.GetProfileDirectory("reader"))
	require.NoError(t, err)
	defer pool.Close()
	latest, err := pool.GetLatest(t.Context())
	require.NoError(t, err)
	require.Empty(t, latest.CheckpointProof)
	reader := c.OpenClient("reader")
	requireVersion := func(t *assert.CollectT, node *testNode, version int64) {
		request := protocol.CheckpointRequest{Version: version}
		response, err := rpc.Call(c.t.Context(), reader, node.Address, protocol.GetCheckpoint, request)
		require.NoError(t, err)
		tree, err := poollog.OpenVersion(response.Note, response.Prefix, reader.Identity.PoolVerifier)
		require.NoError(t, err)
		require.Equal(t, version, tree.N)
	}
	c.WaitUntil(func(t *assert.CollectT) { requireVersion(t, c.Storage[1], late.Version) })

	c.StopCoordinator(0)
	c.Storage[0].Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(c.Storage[0].DataDirectory, "catalog")))
	for _, node := range c.Storage {
		node.Restart()
		identity, err := pki.LoadIdentity(c.GetProfileDirectory(node.Name))
		require.NoError(t, err)
		require.False(t, identity.GetExchangeKey().CanSign())
	}
	for _, node := range c.Storage {
		for _, version := range []int64{0, early.Version, late.Version} {
			c.WaitUntil(func(t *assert.CollectT) { requireVersion(t, node, version) })
		}
	}
	// The stored checkpoint stays usable at the next introduction, although only the previous key signed it.
	next, err := c.OperatorClient.Identity.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, c.OperatorClient.Identity.AppendKeyChanges([]protocol.KeyChange{next.Introduction}))
	for _, node := range c.Storage {
		require.NoError(t, c.OperatorClient.ExchangeKeyHistory(t.Context(), node.Address))
	}
	pinned, err := pool.OpenVersion(t.Context(), early.Version)
	require.NoError(t, err)
	require.NotEmpty(t, pinned.CheckpointProof)
	entry, err := pinned.GetEntry(t.Context(), early.Version-1)
	require.NoError(t, err)
	require.Equal(t, early.FileDigest, entry.FileDigest)
}
