package storage_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// The restore succeeds. Only the status and the restore of the tiles report that the history is missing.
func TestBackupFileWithoutItsTilesRestoresTheAuditTrail(t *testing.T) {
	c := startSealedCluster(t, 1)
	var backup bytes.Buffer
	require.NoError(t, coordinator.DownloadBackup(t.Context(), c.OperatorClient, &backup))
	c.restoreLedger(&backup, "")
	c.WaitUntil(func(t *assert.CollectT) {
		report, err := health.Probe(c.t.Context(), c.OperatorClient, 0)
		require.NoError(t, err)
		require.ErrorContains(t, report.CheckFunctions(), "restore-tiles")
	})
	counts, err := coordinator.RestoreTiles(t.Context(), c.OperatorClient, t.TempDir())
	require.ErrorContains(t, err, "has no intact copy")
	require.Positive(t, counts.MissingCount)

	_, err = rpc.Call(
		t.Context(),
		c.Auditor,
		c.Coordinators[0].Address,
		protocol.ListEvents,
		protocol.EventRange{End: 1},
	)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestRestoreOfTilesFailsOnlyIfAnAbsentTileIsUnreadable(t *testing.T) {
	c := startSealedCluster(t, 1)
	counts, err := coordinator.RestoreTiles(t.Context(), c.OperatorClient, t.TempDir())
	require.NoError(t, err)
	require.Zero(t, counts.MissingCount)

	c.deleteData("shards", c.Storage...)
	_, err = coordinator.RestoreTiles(t.Context(), c.OperatorClient, t.TempDir())
	require.ErrorContains(t, err, "has no intact copy")
}
