package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

// startUnresumedCluster returns six nodes with a model of minPublisherCount + 1 sites, and a restored ledger.
func startUnresumedCluster(t *testing.T) *testCluster {
	c := startCluster(t, 6)
	c.publishBatches(c.Storage[0], minPublisherCount+1)
	c.waitForModel(minPublisherCount + 1)
	c.waitForFullRedundancy(c.Storage...)
	c.StopCoordinator(0)
	require.NoError(t, coordinator.RestoreLedger(t.Context(), c.GetProfileDirectory(c.Coordinators[0].Name), nil))
	c.RestartCoordinator(0)
	for hasMore := true; hasMore; {
		hasMore = coordinatortest.Call(t, c.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{}).HasMore
	}
	return c
}

func TestUnresumedRestoreAccumulatesNoShards(t *testing.T) {
	c := startUnresumedCluster(t)
	initialBytes := c.getStatus(t, c.Storage[0]).StoredBytes
	change := protocol.StorageChange{Remove: []string{c.Storage[1].Name}}
	c.startChange(change)
	c.waitForBackgroundPasses()
	require.LessOrEqual(t, c.getStatus(t, c.Storage[0]).StoredBytes, initialBytes)

	coordinatortest.Call(t, c.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	c.waitForMigration()
	requireDataShardCount(t, 2, c.listBatchLayouts())
}

func TestUnresumedRestoreAccumulatesNoModelShards(t *testing.T) {
	c := startUnresumedCluster(t)
	initialBytes := c.getStatus(t, c.Storage[0]).StoredBytes
	suspension := protocol.Suspension{Name: c.Sites[0].Name, IsSuspended: true, Reason: "test"}
	coordinatortest.Call(t, c.OperatorClient, protocol.SetSuspension, suspension)
	c.WaitUntil(func(t *assert.CollectT) {
		pending := c.listPendingModels(c.Storage[0], protocol.PendingModelsRequest{})
		require.Contains(t, pending.Problems[testSchema.Name], "cirrus alliance resume")
	})
	require.LessOrEqual(t, c.getStatus(t, c.Storage[0]).StoredBytes, initialBytes)

	coordinatortest.Call(t, c.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	c.waitForModel(minPublisherCount)
}
