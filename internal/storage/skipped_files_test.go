package storage_test

import (
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

// The migration skips the calibration batches while they are unreadable. Only the removed nodes make them readable.
func TestSkippedFileIsMovedAfterItsShardsReturn(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.nodes[0], 1)
	c.waitForFullRedundancy(c.nodes...)
	removed, remaining := c.nodes[:2], c.nodes[2:]
	for _, node := range removed {
		node.stop()
	}
	(&sealedCluster{testCluster: c}).deleteData("", remaining[1:]...)
	change := protocol.StorageChange{Remove: []string{removed[0].Name, removed[1].Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	c.waitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, remaining[1])
		require.Len(t, status.LostBatches, 1)
		require.EqualValues(t, 1, status.OutdatedLayoutCount)
	})

	for _, node := range removed {
		c.restartNode(node)
	}
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, c.GetDirectory().StorageNodes, len(remaining)) })
	c.waitForFullRedundancy(remaining...)

	expectedHolders := slices.Sorted(slices.Values(protocol.ListNames(c.GetDirectory().StorageNodes)))
	layouts := c.listLayouts()
	for _, layout := range layouts {
		require.Equal(t, expectedHolders, layout.ListHolders(), "file %s", layout.FileDigest)
	}
	c.requireAllFiles(remaining...)
}

func TestSkippedFileIsMovedAfterTheMigrationAndARestart(t *testing.T) {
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

	// One disk returns. With two nodes down, the files are readable, but cannot be re-encoded.
	for _, node := range c.nodes {
		node.stop()
	}
	require.NoError(t, os.RemoveAll(c.nodes[1].dataDirectory))
	require.NoError(t, os.Rename(c.nodes[1].dataDirectory+".lost", c.nodes[1].dataDirectory))
	for _, node := range []*testNode{c.nodes[0], c.nodes[1], c.nodes[2], added} {
		c.restartNode(node)
	}
	c.requireAllFiles(added)
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range []*testNode{c.nodes[0], added} {
			require.EqualValues(t, len(c.acknowledged), c.getStatus(t, node).MissingShardCount)
		}
	})

	c.restartNode(c.nodes[3])
	c.restartNode(c.nodes[4])
	c.waitForFullRedundancy(c.nodes...)
	for _, layout := range c.listLayouts() {
		require.Len(t, layout.ListHolders(), len(c.nodes), "file %s", layout.FileDigest)
	}
	c.nodes[0].stop()
	c.nodes[1].stop()
	c.requireAllFiles(added)
}

// See journal/bugs/storage/reused-address-blocks-skip.md.
func TestReplacementAtAnAliasOfTheRemovedAddressDoesNotBlockASkip(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.nodes[0], 1)
	c.recallSite(c.sites[0])
	c.waitForFullRedundancy(c.nodes...)
	(&sealedCluster{testCluster: c}).deleteData("", c.nodes...)
	c.waitForFullRedundancy(c.nodes...)

	removed, added := c.nodes[2], c.startNewNode()
	removed.stop()
	host, port, err := net.SplitHostPort(removed.Address)
	require.NoError(t, err)
	// The IPv4-mapped address is an alias, as a host name would be.
	added.Address = net.JoinHostPort("::ffff:"+host, port)
	c.restartNode(added)
	change := protocol.StorageChange{Add: []protocol.Node{added.Node}, Remove: []string{removed.Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
}

// See journal/bugs/storage/skipped-file-blocks-migration.md.
func TestSkippedFileOfStoppedNodesDoesNotBlockAReadableBatch(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.nodes[0], 1)
	c.recallSite(c.sites[0])
	c.waitForFullRedundancy(c.nodes...)
	(&sealedCluster{testCluster: c}).deleteData("", c.nodes...)
	c.waitForFullRedundancy(c.nodes...)
	release := c.publishUpload(c.nodes[0], c.newUpload(c.sites[1]))
	require.Equal(t, protocol.StateAccepted, release.State, release.Reason)
	c.waitForFullRedundancy(c.nodes...)

	// With two added nodes down, the migration skips the lost files and moves no other.
	change := protocol.StorageChange{Remove: []string{c.nodes[1].Name, c.nodes[2].Name}}
	for range 4 {
		change.Add = append(change.Add, c.startNewNode().Node)
	}
	c.nodes[5].stop()
	c.nodes[6].stop()
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	epoch := c.GetDirectory().StorageEpoch
	c.waitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, layout.FileDigest != release.FileDigest, layout.Epoch == epoch)
		}
	})

	c.nodes[1].stop()
	c.nodes[2].stop()
	c.restartNode(c.nodes[5])
	c.restartNode(c.nodes[6])
	require.NoError(t, c.downloadFile(c.reader, c.nodes[0].Address, release.FileDigest, ""))
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
	c.nodes[0].stop()
	require.NoError(t, c.downloadFile(c.reader, c.nodes[3].Address, release.FileDigest, ""))
}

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
	require.Positive(t, missingShardCount)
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
		coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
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

// startRemovalWithStoppedHolder leaves the skipped calibration batches with the two shards that they need: one on
// leaving, which runs, and one on holder, which is stopped. The other files are ready to be moved.
func startRemovalWithStoppedHolder(t *testing.T) (c *testCluster, leaving, holder *testNode) {
	c = startCluster(t, 5)
	c.waitForFullRedundancy(c.nodes...)
	leaving, holder = c.nodes[0], c.nodes[1]
	leaving.stop()
	(&sealedCluster{testCluster: c}).deleteData("", c.nodes[2:]...)
	lostFiles := slices.Clone(c.acknowledged)

	added := []*testNode{c.startNewNode(), c.startNewNode()}
	var addition protocol.StorageChange
	for _, node := range added {
		node.stop()
		addition.Add = append(addition.Add, node.Node)
	}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, addition)
	// A write shows each node that the added ones are down, so the removal skips lostFiles and moves no other file.
	for _, node := range c.nodes[1:5] {
		c.publishBatches(node, 1)
	}
	removal := protocol.StorageChange{Remove: []string{leaving.Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, removal)
	epoch := c.GetDirectory().StorageEpoch
	c.waitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, slices.Contains(lostFiles, layout.FileDigest), layout.Epoch == epoch)
		}
	})

	holder.stop()
	for _, node := range []*testNode{leaving, added[0], added[1]} {
		c.restartNode(node)
	}
	isFinished := func() bool { return len(c.GetDirectory().NextStorageNodes) == 0 }
	require.Never(t, isFinished, 5*time.Second, waitInterval, "%s left with necessary shards", leaving.Name)
	return c, leaving, holder
}

func TestRemovalWaitsForAStoppedHolderOfASkippedFile(t *testing.T) {
	c, leaving, holder := startRemovalWithStoppedHolder(t)
	c.restartNode(holder)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
	leaving.stop()
	holder.stop()
	c.requireAllFiles(c.nodes[2])
}

func TestDeadHolderOfASkippedFileIsRemovable(t *testing.T) {
	c, _, holder := startRemovalWithStoppedHolder(t)
	change := protocol.StorageChange{Remove: []string{holder.Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
}

func TestRemovalOfADeadNodeDoesNotWaitForAHolderOfASkippedFile(t *testing.T) {
	c, leaving, _ := startRemovalWithStoppedHolder(t)
	leaving.stop()
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
}

// See journal/bugs/storage/restart-ends-removal-wait.md.
func TestRemovalWaitsForARestartOfTheLeavingNode(t *testing.T) {
	for name, restartsAllNodes := range map[string]bool{"leaving node": false, "all nodes": true} {
		t.Run(name, func(t *testing.T) {
			c, leaving, holder := startRemovalWithStoppedHolder(t)
			leaving.stop()
			if restartsAllNodes {
				for _, node := range c.nodes[2:] {
					c.restartNode(node)
				}
			}
			c.requireUnfinishedMigration()
			c.restartNode(leaving)
			c.restartNode(holder)
			c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
			leaving.stop()
			holder.stop()
			c.requireAllFiles(c.nodes[2])
		})
	}
}

func TestFinalSkipWaitsForARestartOfTheLeavingNode(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.nodes...)
	leaving := c.nodes[0]
	leaving.stop()
	(&sealedCluster{testCluster: c}).deleteData("", c.nodes[1:]...)
	change := protocol.StorageChange{Remove: []string{leaving.Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	c.requireUnfinishedMigration()
	c.restartNode(leaving)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
	leaving.stop()
	c.requireAllFiles(c.nodes[1])
}

// requireUnfinishedMigration spans several checks of the lost and skipped files.
func (c *testCluster) requireUnfinishedMigration() {
	c.t.Helper()
	isFinished := func() bool { return len(c.GetDirectory().NextStorageNodes) == 0 }
	require.Never(c.t, isFinished, 4*time.Second, waitInterval, "the leaving node left with necessary shards")
}
