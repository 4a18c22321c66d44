package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/test/knownissue"
)

// No read waits for the state file. See journal/bugs/readers/gateway-forgets-versions.md.
func TestOpenClientRefusesAForkOfAJustSavedCheckpoint(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	key := cluster.OperatorClient.Identity.GetExchangeKey()
	openClient := func() *Client {
		pool, err := Open(cluster.GetProfileDirectory(pki.OperatorName))
		require.NoError(t, err)
		return pool
	}
	signFirstVersion := func(site string) protocol.CheckpointResponse {
		store := kv.NewMemory()
		poollog.AppendEntry(store, &Entry{Kind: EntryBatch, Site: site})
		response, err := poollog.GetCheckpoint(store, key, protocol.CheckpointRequest{Version: 1})
		require.NoError(t, err)
		return response
	}
	gatewayClient := openClient()
	pullClient := openClient()
	expected, err := pullClient.verifyCheckpoint(signFirstVersion("site-1"), pullClient.getTrustedTree())
	require.NoError(t, err)
	pullClient.Close()

	_, forkError := gatewayClient.verifyCheckpoint(signFirstVersion("site-2"), gatewayClient.getTrustedTree())
	gatewayClient.Close()

	reopened := openClient()
	defer reopened.Close()
	require.Equal(t, expected.RootHash, reopened.getTrustedTree().Hash.String())
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.ErrorIs(t, forkError, ErrVerification)
	})
}
