package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// openWithoutState is the part of Open that precedes loadState. It starts no background work.
func openWithoutState(t *testing.T, directory string) *Client {
	rpcClient, err := rpc.OpenClient(directory)
	require.NoError(t, err)
	t.Cleanup(rpcClient.Close)
	pool := newClient(rpcClient)
	t.Cleanup(pool.nodes.Close)
	return pool
}

// verifyRotatedCheckpoint rotates and retires the keys, and gives pool a checkpoint that only the new key signs.
func verifyRotatedCheckpoint(t *testing.T, operator *rpc.Client, pool *Client) {
	require.NoError(t, operator.RotateKeys(t.Context()))
	require.NoError(t, operator.RetireKeys(t.Context(), true))
	require.NoError(t, pool.rpc.Identity.AppendKeyChanges(operator.Identity.GetKeyHistory()))
	store := kv.NewMemory()
	poollog.AppendEntry(store, &Entry{Kind: EntryBatch})
	request := protocol.CheckpointRequest{Version: poollog.GetVersion(store)}
	response, err := poollog.GetCheckpoint(store, operator.Identity.GetExchangeKey(), request)
	require.NoError(t, err)
	_, err = pool.verifyCheckpoint(response, pool.getTrustedTree())
	require.NoError(t, err)
}

// See journal/bugs/keys/unsaved-key-history-locks-profile.md.
func TestProfileOpensAfterAFailedWriteOfTheKeyHistory(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	directory := cluster.GetProfileDirectory("storage-1")
	pool := openWithoutState(t, directory)
	require.NoError(t, pool.loadState())

	// A directory at historyPath fails the write, as a full disk does.
	historyPath := filepath.Join(directory, "key-history.json")
	require.NoError(t, os.Mkdir(historyPath, 0o700))
	verifyRotatedCheckpoint(t, cluster.OperatorClient, pool)
	require.NoError(t, os.Remove(historyPath))
	pool.SaveState()

	reopened := openWithoutState(t, directory)
	require.NoError(t, reopened.loadState())
}

// See journal/bugs/keys/open-races-with-rotation.md.
func TestProfileOpensWhileAnotherProcessFollowsARotation(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	directory := cluster.GetProfileDirectory("storage-1")
	opening := openWithoutState(t, directory)

	other := openWithoutState(t, directory)
	require.NoError(t, other.loadState())
	verifyRotatedCheckpoint(t, cluster.OperatorClient, other)
	other.SaveState()
	require.NoError(t, openWithoutState(t, directory).loadState())

	require.NoError(t, opening.loadState())
}

// See journal/bugs/keys/stale-client-lowers-checkpoint.md.
func TestSaveStateKeepsACheckpointOfALaterKey(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	directory := cluster.GetProfileDirectory("storage-1")
	stale, other := openWithoutState(t, directory), openWithoutState(t, directory)
	require.NoError(t, stale.loadState())
	require.NoError(t, other.loadState())
	verifyRotatedCheckpoint(t, cluster.OperatorClient, other)
	other.SaveState()
	stale.SaveState()

	reopened := openWithoutState(t, directory)
	require.NoError(t, reopened.loadState())
	require.EqualValues(t, 1, reopened.getTrustedTree().N)
}
