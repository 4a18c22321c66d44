package storage_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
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
	storedBytes := c.waitForStoredBytes(c.Storage[0])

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
		node.Options.DiskCapacity = filestore.ReservedSpace + c.waitForStoredBytes(node) - 1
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
	c.waitForFullRedundancy(c.Storage...) // A migration rewrites a file that a slow first write has left degraded.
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

// blockConnections makes the named member's connections to targets fail at once, from its next start on.
func (c *testCluster) blockConnections(name string, targets ...*testNode) {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if slices.ContainsFunc(targets, func(target *testNode) bool { return target.Address == request.Host }) {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		rpctest.ServeTunnel(writer, request.Host, io.Copy)
	}))
	c.t.Cleanup(proxy.Close)
	directory := c.GetProfileDirectory(name)
	profile, err := profilestore.Load(directory)
	require.NoError(c.t, err)
	profile.Proxy = proxy.URL
	document, err := json.Marshal(profile)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "profile.json"), document, 0o600))
}

func TestMigrationFinishesDespiteOneRefusedLink(t *testing.T) {
	c := startCluster(t, 1)
	// With 39 files, each of three nodes is responsible for some.
	for range 6 {
		c.publishBatches(c.Storage[0], 6)
	}
	blocked, connected := c.startNewNode(), c.startNewNode()
	blocked.Stop()
	c.blockConnections(blocked.Name, c.Storage[0])
	blocked.Restart()
	change := protocol.StorageChange{Add: []protocol.Node{blocked.Node, connected.Node}}
	c.startChange(change)

	c.waitForMigration()
}

// A reader that waited for a timer would take over two seconds. The median ignores a stall of the test's host.
func TestReaderFindsReplacedStorageNodesWithinTwoSeconds(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	require.NoError(t, client.SaveAddresses(t.Context(), c.GetProfileDirectory("reader")))
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.changeNodes(protocol.StorageChange{Remove: []string{c.Storage[0].Name}})
	c.Storage[0].Stop()

	durations := make([]time.Duration, 5)
	for index := range durations {
		// Each copy of the profile knows only the removed node.
		profileDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(profileDirectory, os.DirFS(c.GetProfileDirectory("reader"))))
		start := time.Now()
		pool, err := client.Open(profileDirectory)
		require.NoError(t, err)
		_, err = pool.GetLatest(t.Context())
		durations[index] = time.Since(start)
		pool.Close()
		require.NoError(t, err)
	}
	slices.Sort(durations)
	require.Less(t, durations[len(durations)/2], 2*time.Second, durations)
}
