package storage_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/skipped-files-never-move.md.
func TestSkippedFileIsAMissingShardAfterARestartDuringALaterMigration(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.nodes[0], 1)
	c.recallSite(c.sites[0])
	c.waitForFullRedundancy(c.nodes...)
	for _, node := range c.nodes[1:] {
		node.stop()
		require.NoError(t, os.Rename(node.dataDirectory, node.dataDirectory+".lost"))
	}
	for _, node := range c.nodes[1:] {
		c.restartNode(node)
	}
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.waitForFullRedundancy(c.nodes...)

	// One disk returns. With three of seven nodes down, the second migration moves no file.
	stopped := c.startNewNode()
	for _, node := range c.nodes {
		node.stop()
	}
	change := protocol.StorageChange{Add: []protocol.Node{stopped.Node}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	require.NoError(t, os.RemoveAll(c.nodes[1].dataDirectory))
	require.NoError(t, os.Rename(c.nodes[1].dataDirectory+".lost", c.nodes[1].dataDirectory))
	for _, node := range []*testNode{c.nodes[0], c.nodes[1], c.nodes[2], added} {
		c.restartNode(node)
	}
	c.requireAllFiles(added)
	var missingShardCount int64
	c.waitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, added)
		require.EqualValues(t, len(c.acknowledged), status.OutdatedLayoutCount)
		missingShardCount = status.MissingShardCount
	})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Positive(t, missingShardCount) })
}
