package client

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

func TestCloseKeepsANewerCheckpointOfAnotherClient(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	key := cluster.OperatorClient.Identity.GetExchangeKey()
	openClient := func() *Client {
		pool, err := Open(cluster.GetProfileDirectory(pki.OperatorName))
		require.NoError(t, err)
		return pool
	}
	store := kv.NewMemory()
	older := openClient()
	verifyNextVersion := func(pool *Client) {
		poollog.AppendEntry(store, &Entry{Kind: EntryBatch})
		response, err := poollog.GetCheckpoint(
			store,
			key,
			protocol.CheckpointRequest{Version: poollog.GetVersion(store), KnownVersion: pool.getTrustedTree().N},
		)
		require.NoError(t, err)
		_, err = pool.verifyCheckpoint(t.Context(), response, pool.getTrustedTree())
		require.NoError(t, err)
	}
	verifyNextVersion(older)
	newer := openClient()
	verifyNextVersion(newer)
	newer.Close()
	older.Close()

	reopened := openClient()
	defer reopened.Close()
	require.EqualValues(t, 2, reopened.getTrustedTree().N)
}

func TestCloseSavesAVersionAfterAFailedWrite(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	directory := cluster.GetProfileDirectory(pki.OperatorName)
	pool, err := Open(directory)
	require.NoError(t, err)
	store := kv.NewMemory()
	poollog.AppendEntry(store, &Entry{Kind: EntryBatch})
	key := cluster.OperatorClient.Identity.GetExchangeKey()
	response, err := poollog.GetCheckpoint(store, key, protocol.CheckpointRequest{Version: 1})
	require.NoError(t, err)

	// A directory at the state file's path fails each read and write.
	require.NoError(t, os.Mkdir(pool.getStatePath(), 0o700))
	_, err = pool.verifyCheckpoint(t.Context(), response, pool.getTrustedTree())
	require.NoError(t, err)
	require.NoError(t, os.Remove(pool.getStatePath()))
	pool.Close()

	reopened := openWithoutState(t, directory)
	require.NoError(t, reopened.loadState())
	require.EqualValues(t, 1, reopened.getTrustedTree().N)
}
