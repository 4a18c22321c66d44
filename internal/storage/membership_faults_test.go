package storage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestHalfOfTheNodesAcknowledgeNoWrite(t *testing.T) {
	c := startCluster(t, 4)
	c.Storage[2].Stop()
	c.Storage[3].Stop()
	_, err := c.NewUpload(c.Sites[0]).SendOnce(c.t.Context(), c.Storage[0].Address)
	requireCode(t, protocol.CodeUnavailable, err)
	c.WaitUntil(func(t *assert.CollectT) {
		problem, err := rpc.Call(
			c.t.Context(), c.Sites[0].Client, c.Storage[0].Address, protocol.GetWriteProblem, protocol.Empty{})
		require.NoError(t, err)
		require.Contains(t, problem, "2 of 4 storage nodes are writable, and a batch needs 3")
	})
	_, err = c.NewUpload(c.Sites[0]).SendOnce(c.t.Context(), c.Storage[0].Address)
	requireCode(t, protocol.CodeUnavailable, err)

	c.Storage[2].Restart()
	c.publishBatches(c.Storage[0], 1)
}

func TestAddingANodeBeforeItRunsRewritesNoFile(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.Storage[0], 3)
	c.waitForFullRedundancy(c.Storage...)
	attempts := c.listAttempts()
	added := c.startNewNode()
	added.Stop()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	added.Restart()
	c.waitForFullRedundancy(c.Storage...)
	require.ElementsMatch(t, attempts, c.listAttempts())

	for _, node := range c.Storage[1:5] {
		node.Stop()
	}
	c.requireAllFiles(added)
}

func TestRemovalNeverMakesEveryRemainingNodeNecessary(t *testing.T) {
	c := startCluster(t, 5)
	change := protocol.StorageChange{Remove: []string{c.Storage[3].Name, c.Storage[4].Name}}
	c.waitForFullRedundancy(c.Storage...)
	_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.ChangeStorageNodes, change)
	requireCode(t, protocol.CodeConflict, err)
	require.ErrorContains(t, err, "one node at a time")

	c.Storage[2].Stop()
	for _, name := range change.Remove {
		c.changeNodes(protocol.StorageChange{Remove: []string{name}})
		c.publishBatches(c.Storage[0], 1)
	}
}

func TestReplacingADeadNodeBeforeTheNewOneRunsRewritesNoFile(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.Storage...)
	attempts := c.listAttempts()
	dead := c.Storage[4]
	dead.Stop()
	added := c.startNewNode()
	added.Stop()
	// A third stopped node keeps the first migration from moving any file.
	c.Storage[3].Stop()
	c.startChange(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.startRemoval(dead)
	c.Storage[3].Restart()
	c.waitForMigration()
	require.ElementsMatch(t, attempts, c.listAttempts())

	added.Restart()
	c.waitForFullRedundancy(added)
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(added)
}

func TestFilesOfInterruptedMigrationsAreNoMissingShardsAfterARestart(t *testing.T) {
	c := startCluster(t, 5)
	running := slices.Clone(c.Storage)
	// With two or three added nodes down, no file is moved, so each of three epochs keeps its files.
	for _, addedCount := range []int{2, 1} {
		var change protocol.StorageChange
		for range addedCount {
			added := c.startNewNode()
			added.Stop()
			change.Add = append(change.Add, added.Node)
		}
		c.startChange(change)
		c.publishBatches(running[0], 1)
	}
	running[1].Restart()
	c.WaitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, running[1])
		require.EqualValues(t, len(c.acknowledged), status.FileCount)
		require.Positive(t, status.OutdatedLayoutCount)
		require.Positive(t, status.ScrubPassCount)
		require.Zero(t, status.MissingShardCount)
	})
}
