package storage_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
)

func TestFullNodeRepairsACorruptShard(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.nodes[0], 2)
	c.waitForFullRedundancy(c.nodes...)
	full := c.nodes[4]
	full.diskCapacity = filestore.ReservedSpace
	full.stop()
	segmentPaths, err := filepath.Glob(filepath.Join(full.dataDirectory, "shards", "*.segment"))
	require.NoError(t, err)
	for _, path := range segmentPaths {
		flipBits(t, path)
	}
	c.restartNode(full)
	c.waitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, full)
		require.False(t, status.IsWritable)
		require.Positive(t, status.RepairedShardCount)
		require.Zero(t, status.MissingShardCount)
	})
}

func TestNodesAreHealthyAfterTheRecallOfALostDegradedBatch(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.nodes...)
	c.nodes[3].stop()
	c.nodes[4].stop()
	release := c.publishBatches(c.nodes[0], 1)
	require.Equal(t, 1, c.findLayout(release).DataShardCount)
	for _, node := range c.nodes[:3] {
		node.stop()
		require.NoError(t, os.RemoveAll(node.dataDirectory))
	}
	for _, node := range c.nodes {
		c.restartNode(node)
	}
	// A node first waits a minute for the file to be re-encoded.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, node := range c.nodes {
			require.Len(t, c.getStatus(t, node).LostBatches, 1)
		}
	}, 5*time.Minute, time.Second)
	recall := protocol.RecallRequest{
		RequestID: "lost",
		Site:      release.Site,
		ReleaseID: release.ReleaseID,
		Reason:    "lost",
	}
	coordinatortest.Call(t, c.OperatorClient, protocol.Recall, recall)
	c.waitForFullRedundancy(c.nodes...)

	// The lost file keeps its layout, in which an added node has no shard.
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	c.waitForFullRedundancy(c.nodes...)
}
