package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestEarlierRecallsDoNotReleaseAPartitionedHolder(t *testing.T) {
	c := startCluster(t, 1)
	leaving := c.nodes[0]
	c.publishBatches(leaving, 1)
	c.recallSite(c.sites[0])
	added := c.startBlockedNode(leaving)
	leaving.stop()
	c.blockConnections(leaving.Name, added)
	c.restartNode(leaving)
	c.startReplacement(leaving, added.Node)

	// A leaving node counts as dead after 30 s of silence.
	deadline := time.Now().Add(45 * time.Second)
	for len(c.GetDirectory().NextStorageNodes) > 0 && time.Now().Before(deadline) {
		time.Sleep(waitInterval)
	}
	targetNodes := c.GetDirectory().NextStorageNodes
	require.NotEmpty(t, targetNodes, "the migration finished without the shards of %s", leaving.Name)

	directory, err := c.OperatorClient.GetDirectory(t.Context(), 0)
	require.NoError(t, err)
	c.waitUntil(func(collector *assert.CollectT) {
		problems := health.FindLostBatches(t.Context(), c.OperatorClient, directory, added.Node)
		require.Contains(collector, fmt.Sprint(problems), added.Name+" cannot reach "+leaving.Name)
	})

	added.stop()
	c.blockConnections(added.Name)
	c.restartNode(added)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
	leaving.stop()
	c.requireAllFiles(added)
}

// waitForRepeatedRecallAdvice waits until reporter's only advice is to recall release again.
func (c *testCluster) waitForRepeatedRecallAdvice(reporter *testNode, release protocol.Release) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		lostBatches := c.getStatus(t, reporter).LostBatches
		require.Len(t, lostBatches, 1)
		require.Contains(t, lostBatches[0], "a repeated recall")
		require.Contains(t, lostBatches[0],
			fmt.Sprintf("'cirrus alliance recall --site %s --release-id %s'", release.Site, release.ReleaseID))
	})
}

func TestRepeatedRecallReleasesADeadHolder(t *testing.T) {
	c := startCluster(t, 1)
	leaving := c.nodes[0]
	release := c.publishBatches(leaving, 1)
	c.recallSite(c.sites[0])
	added := c.startNewNode()
	leaving.stop()
	c.startReplacement(leaving, added.Node)
	c.waitForRepeatedRecallAdvice(added, release)

	// The recall of a site that has no batch on leaving accepts no loss.
	c.recallSite(c.sites[1])
	c.requireUnfinishedMigration()
	c.waitForRepeatedRecallAdvice(added, release)

	recall := protocol.RecallRequest{
		RequestID: "lost",
		Site:      release.Site,
		ReleaseID: release.ReleaseID,
		Reason:    "lost",
	}
	coordinatortest.Call(t, c.OperatorClient, protocol.Recall, recall)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.getStatus(t, added).LostBatches) })
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
	c.waitForFullRedundancy(added)
}

func TestRecallWhileTheLeavingHolderAnswersAcceptsNoLoss(t *testing.T) {
	c := startCluster(t, 1)
	leaving := c.nodes[0]
	release := c.publishBatches(leaving, 1)
	added := c.startBlockedNode(leaving)
	leaving.stop()
	c.startReplacement(leaving, added.Node)
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, c.getStatus(t, added).LostBatches, 1) })

	// The heartbeats of leaving reach added, which still cannot read its shards.
	c.restartNode(leaving)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.getStatus(t, added).LostBatches) })
	c.recallSite(c.sites[0])
	c.requireUnfinishedMigration()
	leaving.stop()
	c.waitForRepeatedRecallAdvice(added, release)
}
