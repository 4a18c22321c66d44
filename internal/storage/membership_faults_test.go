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
	c.nodes[2].stop()
	c.nodes[3].stop()
	_, err := c.sendUploadOnce(c.nodes[0], c.newUpload(c.sites[0]))
	requireCode(t, protocol.CodeUnavailable, err)
	c.waitUntil(func(t *assert.CollectT) {
		problem, err := rpc.Call(
			c.t.Context(), c.sites[0].Client, c.nodes[0].Address, protocol.GetWriteProblem, protocol.Empty{})
		require.NoError(t, err)
		require.Contains(t, problem, "2 of 4 storage nodes are writable, and a batch needs 3")
	})
	_, err = c.sendUploadOnce(c.nodes[0], c.newUpload(c.sites[0]))
	requireCode(t, protocol.CodeUnavailable, err)

	c.restartNode(c.nodes[2])
	c.publishBatches(c.nodes[0], 1)
}

func TestAddingANodeBeforeItRunsRewritesNoFile(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.nodes[0], 3)
	c.waitForFullRedundancy(c.nodes...)
	attempts := c.listAttempts()
	added := c.startNewNode()
	added.stop()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.restartNode(added)
	c.waitForFullRedundancy(c.nodes...)
	require.ElementsMatch(t, attempts, c.listAttempts())

	for _, node := range c.nodes[1:5] {
		node.stop()
	}
	c.requireAllFiles(added)
}

func TestRemovalNeverMakesEveryRemainingNodeNecessary(t *testing.T) {
	c := startCluster(t, 5)
	change := protocol.StorageChange{Remove: []string{c.nodes[3].Name, c.nodes[4].Name}}
	c.waitForFullRedundancy(c.nodes...)
	_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.ChangeStorageNodes, change)
	requireCode(t, protocol.CodeConflict, err)
	require.ErrorContains(t, err, "one node at a time")

	c.nodes[2].stop()
	for _, name := range change.Remove {
		c.changeNodes(protocol.StorageChange{Remove: []string{name}})
		c.publishBatches(c.nodes[0], 1)
	}
}

func TestReplacingADeadNodeBeforeTheNewOneRunsRewritesNoFile(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.nodes...)
	attempts := c.listAttempts()
	dead := c.nodes[4]
	dead.stop()
	added := c.startNewNode()
	added.stop()
	// A third stopped node keeps the first migration from moving any file.
	c.nodes[3].stop()
	c.startChange(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.startRemoval(dead)
	c.restartNode(c.nodes[3])
	c.waitForMigration()
	require.ElementsMatch(t, attempts, c.listAttempts())

	c.restartNode(added)
	c.waitForFullRedundancy(added)
	for _, node := range c.nodes[:3] {
		node.stop()
	}
	c.requireAllFiles(added)
}

func TestFilesOfInterruptedMigrationsAreNoMissingShardsAfterARestart(t *testing.T) {
	c := startCluster(t, 5)
	running := slices.Clone(c.nodes)
	// With two or three added nodes down, no file is moved, so each of three epochs keeps its files.
	for _, addedCount := range []int{2, 1} {
		var change protocol.StorageChange
		for range addedCount {
			added := c.startNewNode()
			added.stop()
			change.Add = append(change.Add, added.Node)
		}
		c.startChange(change)
		c.publishBatches(running[0], 1)
	}
	c.restartNode(running[1])
	c.waitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, running[1])
		require.EqualValues(t, len(c.acknowledged), status.FileCount)
		require.Positive(t, status.OutdatedLayoutCount)
		require.Positive(t, status.ScrubPassCount)
		require.Zero(t, status.MissingShardCount)
	})
}
