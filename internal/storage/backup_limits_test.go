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

// The migration waits for a recall, because the removed node may hold the last shards of the batch.
func TestMigrationFinishesDespiteALostBatch(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)
	remaining, removed := c.Storage[:2], c.Storage[2]
	removed.Stop()
	c.deleteData("", remaining...)
	change := protocol.StorageChange{Remove: []string{removed.Name}}
	c.startChange(change)
	c.WaitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, remaining[0])
		require.Len(t, status.LostBatches, 1)
		require.LessOrEqual(t, status.OutdatedLayoutCount, int64(1))
	})

	nextNodes := c.GetDirectory().NextStorageNodes
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, nextNodes) })
}
