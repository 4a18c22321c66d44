package storage_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestNodesWithoutAPoolKeyServePinnedVersionsWithoutCoordinators(t *testing.T) {
	c := startCluster(t, 3)
	early := c.publishBatches(c.Storage[0], 2)
	require.NoError(t, enrollment.RotateKeys(t.Context(), c.OperatorClient))
	c.WaitUntil(func(collect *assert.CollectT) {
		outdated := coordinatortest.Call(t, c.OperatorClient, protocol.GetKeyStatus, protocol.Empty{}).
			ListOutdatedMembers()
		for _, node := range c.Storage {
			require.NotContains(collect, outdated, node.Name)
		}
	})
	require.NoError(t, enrollment.RetireKeys(t.Context(), c.OperatorClient, true))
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
	require.NoError(t, enrollment.RotateKeys(t.Context(), c.OperatorClient))
	c.WaitUntil(requireCheckpoint)

	require.NoError(t, enrollment.RetireKeys(t.Context(), c.OperatorClient, true))
	c.WaitUntil(func(t *assert.CollectT) {
		require.NoError(t, c.OperatorClient.ExchangeKeyHistory(c.t.Context(), node.Address))
		require.NoError(t, c.downloadFile(c.Reader, node.Address, release.FileDigest, ""))
	})
	require.EventuallyWithT(t, requireCheckpoint, 3*protocol.PollTimeout, waitInterval)
}

func TestNodeThatMissedANewSigningKeyGivesNoFinalRefusal(t *testing.T) {
	c := startCluster(t, 3)
	node, site := c.Storage[0], *c.Sites[0]
	c.publishUpload(node, c.NewUpload(&site))
	node.Stop()

	invitation := c.OperatorClient.Identity.NewInvitation(site.Client.Identity.Peer, c.OperatorClient.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	coordinatortest.Call(t, c.OperatorClient, protocol.ReplaceKey, invitation.NewRequest(budget.Budget{}))
	publicKey, signingKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	require.NoError(t, enrollment.JoinAlliance(t.Context(), c.GetProfileDirectory("rebuilt"), invitation, publicKey))
	site.Client, site.SigningKey = c.OpenClient("rebuilt"), signingKey
	c.StopAll()
	node.Restart()

	_, err = c.NewUpload(&site).SendOnce(c.t.Context(), node.Address)
	requireCode(t, protocol.CodeUnavailable, err)
}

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
	require.NoError(t, enrollment.RotateKeys(t.Context(), c.OperatorClient))
	c.WaitUntil(requireCheckpoints)
	require.NoError(t, enrollment.RetireKeys(t.Context(), c.OperatorClient, true))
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
