package storage_test

import (
	"errors"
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

// corruptSegments changes every byte of the node's shards, and leaves the index intact.
func corruptSegments(t *testing.T, node *testNode) {
	paths, err := filepath.Glob(filepath.Join(node.dataDirectory, "shards", "*.segment"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for index := range content {
			content[index]++
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, errors.Join(err, file.Close()))
	}
}

func TestFullNodeRepairsACorruptShard(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.nodes[0], 2)
	c.waitForFullRedundancy(c.nodes...)
	full := c.nodes[4]
	full.diskCapacity = filestore.ReservedSpace
	full.stop()
	corruptSegments(t, full)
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

func TestRestartedNodeRemembersACorruptShard(t *testing.T) {
	c := startCluster(t, 3)
	release := c.publishBatches(c.nodes[0], 1)
	c.waitForFullRedundancy(c.nodes...)
	// Without the ledger there is no scrub, and without the other nodes no repair.
	node := c.nodes[0]
	c.StopCoordinator(0)
	c.nodes[1].stop()
	c.nodes[2].stop()
	corruptSegments(t, node)
	require.Error(t, c.downloadFile(c.reader, node.Address, release.FileDigest, ""))
	expected := c.getStatus(t, node).MissingShardCount
	require.Positive(t, expected)

	c.restartNode(node)
	require.Equal(t, expected, c.getStatus(t, node).MissingShardCount)
	c.RestartCoordinator(0)
	c.restartNode(c.nodes[1])
	c.restartNode(c.nodes[2])
	c.waitForFullRedundancy(c.nodes...)
}

func TestOutageOfTheLedgerOnlyDelaysTheReencodingThatFreesSpace(t *testing.T) {
	c := startCluster(t, 5)
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	c.waitForFullRedundancy(c.nodes...)
	c.StopCoordinator(0)
	for _, node := range c.nodes {
		c.waitUntil(func(t *assert.CollectT) { require.True(t, c.getStatus(t, node).IsLagging) })
	}
	c.nodes[0].diskCapacity = 200 << 20
	c.restartNode(c.nodes[0])
	// Each node makes several passes in which no node is responsible for any file.
	time.Sleep(5 * time.Second)

	c.RestartCoordinator(0)
	c.waitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, 3, layout.DataShardCount)
		}
	})
}
