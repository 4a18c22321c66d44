package client

import (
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
	newer := openClient()
	for _, pool := range []*Client{older, newer} {
		poollog.AppendEntry(store, &Entry{Kind: EntryBatch})
		response, err := poollog.GetCheckpoint(
			store,
			key,
			protocol.CheckpointRequest{Version: poollog.GetVersion(store)},
		)
		require.NoError(t, err)
		_, err = pool.verifyCheckpoint(response, pool.getTrustedTree())
		require.NoError(t, err)
	}
	newer.Close()
	older.Close()

	reopened := openClient()
	defer reopened.Close()
	require.EqualValues(t, 2, reopened.getTrustedTree().N)
}
