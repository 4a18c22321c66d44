package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

func TestForcedRetirementKeepsStorageNodesThatTheLeaderCannotDial(t *testing.T) {
	c := startCluster(t, 3)
	c.StopCoordinator(0)
	c.blockConnections(c.Coordinators[0].Name, c.Storage...)
	c.RestartCoordinator(0)
	file := c.publishBatches(c.Storage[0], 1).FileDigest
	requireDownload := func(t *assert.CollectT) {
		require.NoError(t, c.downloadFile(c.Reader, c.Storage[0].Address, file, ""))
	}
	require.NoError(t, c.OperatorClient.RotateKeys(t.Context()))
	c.WaitUntil(requireDownload)

	// A refusal is correct too.
	if err := c.OperatorClient.RetireKeys(t.Context(), true); err != nil {
		require.False(t, protocol.IsTransient(err), err)
	}
	c.Reader.RecordKeyHistory(c.OperatorClient.Identity.GetKeyHistory())
	c.Reader = c.OpenClient("reader")
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.EventuallyWithT(t, requireDownload, 10*time.Second, waitInterval)
	})
}
