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
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/pki"
)

// startNewNode runs a node that is not a member yet.
func (c *testCluster) startNewNode() *testNode {
	issuer, err := pki.LoadIssuer(c.GetProfileDirectory(c.Operator))
	require.NoError(c.t, err)
	listener, err := net.Listen("tcp", coordinatortest.DrawAddress())
	require.NoError(c.t, err)
	profile := c.OpenClient(c.Storage[0].Name).Identity.Profile
	profile.Name = fmt.Sprint("new-", len(c.Storage))
	profile.Address = listener.Addr().String()
	require.NoError(c.t, issuer.CreateProfile(c.GetProfileDirectory(profile.Name), profile))
	c.AddStorageNode(protocol.Node{Name: profile.Name, Address: profile.Address}, listener)
	return c.Storage[len(c.Storage)-1]
}

func (c *testCluster) listAttempts() (attempts []protocol.Attempt) {
	for _, layout := range c.listLayouts() {
		attempts = append(attempts, layout.Attempt)
	}
	return attempts
}

func TestAddingAndRemovingANodeRewritesNoFile(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.Storage[0], 3)
	c.waitForFullRedundancy(c.Storage...)
	attempts := c.listAttempts()
	storedBytes := c.getStatus(t, c.Storage[0]).StoredBytes

	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.waitForFullRedundancy(c.Storage...)
	c.changeNodes(protocol.StorageChange{Remove: []string{c.Storage[1].Name}})
	c.Storage[1].Stop()

	// A dead node's shards move to its replacement.
	c.Storage[2].Stop()
	replacement := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{replacement.Node}, Remove: []string{c.Storage[2].Name}})
	remaining := []*testNode{c.Storage[0], c.Storage[3], c.Storage[4], added, replacement}
	c.waitForFullRedundancy(remaining...)
	require.ElementsMatch(t, attempts, c.listAttempts())
	for _, node := range remaining {
		require.Equal(t, storedBytes, c.getStatus(t, node).StoredBytes, node.Name)
	}

	added.Stop()
	require.NoError(t, os.RemoveAll(added.DataDirectory))
	added.Restart()
	c.waitForFullRedundancy(remaining...)
	for _, node := range remaining[:3] {
		node.Stop()
	}
	c.requireAllFiles(added, replacement)
}

// A second change during a migration gives the added node another slot than the one whose shard it holds.
func TestAddedNodeThatHoldsAnotherShardStillGetsItsOwn(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.Storage...)
	layouts := c.listLayouts()
	added := c.startNewNode()
	// Three nodes that take no shard keep the first migration from committing.
	c.keepOnlyArchives(c.Storage[2:5]...)
	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.ChangeStorageNodes,
		protocol.StorageChange{Add: []protocol.Node{added.Node}},
	)
	for _, layout := range layouts {
		shard, err := c.downloadShard(c.Storage[0], layout.Attempt)
		require.NoError(t, err)
		c.WaitUntil(
			func(t *assert.CollectT) { require.NoError(t, c.uploadShard(added, added.Name, layout.Attempt, shard)) },
		)
	}
	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.ChangeStorageNodes,
		protocol.StorageChange{Remove: []string{c.Storage[4].Name}},
	)
	c.Storage[2].Restart()
	c.Storage[3].Restart()
	c.waitForMigration()
	c.waitForFullRedundancy(c.Storage[0], c.Storage[1], c.Storage[2], c.Storage[3], added)

	for _, node := range c.Storage[1:4] {
		node.Stop()
	}
	c.requireAllFiles(c.Storage[0])
}

func TestFullClusterNamesTheCauseAndGrowsByOneNode(t *testing.T) {
	c := startCluster(t, 5)
	c.RowCount = 50_000 // Shards of several blocks shrink when they are re-encoded.
	c.publishBatches(c.Storage[0], 4)
	c.waitForFullRedundancy(c.Storage...)
	c.RowCount = 0
	status := c.getStatus(t, c.Storage[0])
	require.NotNil(t, status.DaysUntilFull)
	require.Positive(t, *status.DaysUntilFull)
	for _, node := range c.Storage {
		node.Options.DiskCapacity = filestore.ReservedSpace + status.StoredBytes - 1
		node.Restart()
	}
	c.WaitUntil(func(t *assert.CollectT) {
		_, err := c.NewUpload(c.Sites[0]).SendOnce(c.t.Context(), c.Storage[0].Address)
		requireCode(t, protocol.CodeStorageFull, err)
		require.ErrorContains(t, err, c.Storage[4].Name)
	})
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, new(0.0), c.getStatus(t, c.Storage[0]).DaysUntilFull) })
	c.requireAllFiles(c.Storage[0])

	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.WaitUntil(func(t *assert.CollectT) {
		for _, node := range c.Storage {
			require.True(t, c.getStatus(t, node).IsWritable, node.Name)
		}
	})
	c.WaitUntil(func(t *assert.CollectT) {
		_, err := c.NewUpload(c.Sites[0]).SendOnce(c.t.Context(), c.Storage[0].Address)
		require.NoError(t, err)
	})
	c.Storage[0].Stop()
	c.Storage[1].Stop()
	c.requireAllFiles(added)
}

func TestMovedFilesShrinkOnceSpaceIsLow(t *testing.T) {
	c := startCluster(t, 5)
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	c.waitForFullRedundancy(c.Storage...)
	require.Equal(t, 2, c.listLayouts()[0].DataShardCount)

	c.Storage[0].Options.DiskCapacity = fullFreeBytes
	c.Storage[0].Restart()
	c.WaitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, 3, layout.DataShardCount)
		}
	})
	c.requireAllFiles(c.Storage[1])
}

func (c *testCluster) startChange(change protocol.StorageChange) {
	coordinatortest.Call(c.t, c.OperatorClient, protocol.ChangeStorageNodes, change)
}

func (c *testCluster) startRemoval(node *testNode) {
	c.startChange(protocol.StorageChange{Remove: []string{node.Name}})
}

func (c *testCluster) waitForMigration() {
	c.t.Helper()
	c.WaitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
}

func (c *testCluster) changeNodes(change protocol.StorageChange) {
	c.t.Helper()
	c.startChange(change)
	c.waitForMigration()
}

// waitForBackgroundPasses returns once each running node has made whole passes of each background task.
// A test calls it before it asserts that something did not happen.
func (c *testCluster) waitForBackgroundPasses() {
	c.t.Helper()
	nodes := slices.DeleteFunc(slices.Clone(c.Storage), func(node *testNode) bool { return !node.IsRunning() })
	startCounts := make([][]int64, len(nodes))
	for index, node := range nodes {
		startCounts[index] = node.Server.GetPassCounts()
	}
	c.WaitUntil(func(t *assert.CollectT) {
		for index, node := range nodes {
			for task, count := range node.Server.GetPassCounts() {
				// The first pass may have begun earlier, and the third acts on the results of the second.
				require.GreaterOrEqual(t, count, startCounts[index][task]+3)
			}
		}
	})
}
