package storage_test

import (
	"fmt"
	"net"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// startNewNode runs a node that is not a member yet.
func (c *testCluster) startNewNode() *testNode {
	issuer, err := pki.LoadIssuer(c.GetProfileDirectory(c.Operator))
	require.NoError(c.t, err)
	listener, err := net.Listen("tcp", coordinatortest.DrawAddress())
	require.NoError(c.t, err)
	profile := c.OpenClient(c.nodes[0].Name).Identity.Profile
	profile.Name = fmt.Sprint("new-", len(c.nodes))
	profile.Address = listener.Addr().String()
	require.NoError(c.t, issuer.CreateProfile(c.GetProfileDirectory(profile.Name), profile))
	c.addNode(protocol.Node{Name: profile.Name, Address: profile.Address}, listener)
	return c.nodes[len(c.nodes)-1]
}

func (c *testCluster) listAttempts() (attempts []protocol.Attempt) {
	for _, layout := range c.listLayouts() {
		attempts = append(attempts, layout.Attempt)
	}
	return attempts
}

func TestAddingAndRemovingANodeRewritesNoFile(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.nodes[0], 3)
	c.waitForFullRedundancy(c.nodes...)
	attempts := c.listAttempts()
	storedBytes := c.getStatus(t, c.nodes[0]).StoredBytes

	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.waitForFullRedundancy(c.nodes...)
	c.changeNodes(protocol.StorageChange{Remove: []string{c.nodes[1].Name}})
	c.nodes[1].stop()

	// A dead node's shards move to its replacement.
	c.nodes[2].stop()
	replacement := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{replacement.Node}, Remove: []string{c.nodes[2].Name}})
	remaining := []*testNode{c.nodes[0], c.nodes[3], c.nodes[4], added, replacement}
	c.waitForFullRedundancy(remaining...)
	require.ElementsMatch(t, attempts, c.listAttempts())
	for _, node := range remaining {
		require.Equal(t, storedBytes, c.getStatus(t, node).StoredBytes, node.Name)
	}

	added.stop()
	require.NoError(t, os.RemoveAll(added.dataDirectory))
	c.restartNode(added)
	c.waitForFullRedundancy(remaining...)
	for _, node := range remaining[:3] {
		node.stop()
	}
	c.requireAllFiles(added, replacement)
}

// A second change during a migration gives the added node another slot than the one whose shard it holds.
func TestAddedNodeThatHoldsAnotherShardStillGetsItsOwn(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.nodes...)
	layouts := c.listLayouts()
	added := c.startNewNode()
	// Three stopped nodes keep the first migration from committing.
	for _, node := range c.nodes[2:5] {
		node.stop()
	}
	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.ChangeStorageNodes,
		protocol.StorageChange{Add: []protocol.Node{added.Node}},
	)
	for _, layout := range layouts {
		shard, err := c.downloadShard(c.nodes[0], layout.Attempt)
		require.NoError(t, err)
		c.waitUntil(
			func(t *assert.CollectT) { require.NoError(t, c.uploadShard(added, added.Name, layout.Attempt, shard)) },
		)
	}
	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.ChangeStorageNodes,
		protocol.StorageChange{Remove: []string{c.nodes[4].Name}},
	)
	c.restartNode(c.nodes[2])
	c.restartNode(c.nodes[3])
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
	c.waitForFullRedundancy(c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3], added)

	for _, node := range c.nodes[1:4] {
		node.stop()
	}
	c.requireAllFiles(c.nodes[0])
}

func TestFullClusterNamesTheCauseAndGrowsByOneNode(t *testing.T) {
	const reservedSpace = 256 << 20
	c := startCluster(t, 5)
	c.rowCount = 50_000 // Shards of several blocks shrink when they are re-encoded.
	c.publishBatches(c.nodes[0], 4)
	c.waitForFullRedundancy(c.nodes...)
	c.rowCount = 0
	status := c.getStatus(t, c.nodes[0])
	require.NotNil(t, status.DaysUntilFull)
	require.Positive(t, *status.DaysUntilFull)
	for _, node := range c.nodes {
		node.diskCapacity = reservedSpace + status.StoredBytes - 1
		c.restartNode(node)
	}
	c.waitUntil(func(t *assert.CollectT) {
		_, err := c.sendUploadOnce(c.nodes[0], c.newUpload(c.sites[0]))
		requireCode(t, protocol.CodeStorageFull, err)
		require.ErrorContains(t, err, c.nodes[4].Name)
	})
	c.waitUntil(func(t *assert.CollectT) { require.Equal(t, new(0.0), c.getStatus(t, c.nodes[0]).DaysUntilFull) })
	c.requireAllFiles(c.nodes[0])

	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.nodes {
			require.True(t, c.getStatus(t, node).IsWritable, node.Name)
		}
	})
	c.waitUntil(func(t *assert.CollectT) {
		_, err := c.sendUploadOnce(c.nodes[0], c.newUpload(c.sites[0]))
		require.NoError(t, err)
	})
	c.nodes[0].stop()
	c.nodes[1].stop()
	c.requireAllFiles(added)
}

func TestMovedFilesShrinkOnceSpaceIsLow(t *testing.T) {
	c := startCluster(t, 5)
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	c.waitForFullRedundancy(c.nodes...)
	require.Equal(t, 2, c.listLayouts()[0].DataShardCount)

	c.nodes[0].diskCapacity = 200 << 20
	c.restartNode(c.nodes[0])
	c.waitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, 3, layout.DataShardCount)
		}
	})
	c.requireAllFiles(c.nodes[1])
}

func (c *testCluster) startChange(change protocol.StorageChange) {
	coordinatortest.Call(c.t, c.OperatorClient, protocol.ChangeStorageNodes, change)
}

func (c *testCluster) startRemoval(node *testNode) {
	c.startChange(protocol.StorageChange{Remove: []string{node.Name}})
}

func (c *testCluster) waitForMigration() {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
}

func (c *testCluster) changeNodes(change protocol.StorageChange) {
	c.t.Helper()
	c.startChange(change)
	c.waitForMigration()
}

// waitForBackgroundPasses returns once each running member has the current directory, and has then made
// whole passes of each background task. A test calls it before it asserts that something did not happen.
func (c *testCluster) waitForBackgroundPasses() {
	c.t.Helper()
	directory := c.GetDirectory()
	nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool {
		return !node.isRunning || !directory.HasStorageNode(node.Name)
	})
	startCounts := make([][]int64, len(nodes))
	for index, node := range nodes {
		c.waitUntil(func(t *assert.CollectT) {
			require.GreaterOrEqual(t, node.server.GetStorageEpoch(), directory.StorageEpoch)
		})
		startCounts[index] = node.server.GetPassCounts()
	}
	c.waitUntil(func(t *assert.CollectT) {
		for index, node := range nodes {
			for task, count := range node.server.GetPassCounts() {
				// The first pass may have begun earlier, and the third acts on the results of the second.
				require.GreaterOrEqual(t, count, startCounts[index][task]+3)
			}
		}
	})
}
