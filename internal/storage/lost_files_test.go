package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// calibrationCount is the number of files of a new cluster, all outside the pool.
const calibrationCount = 3

func (c *testCluster) recallSite(site *coordinatortest.Site) {
	recall := protocol.RecallRequest{RequestID: site.Name, Site: site.Name, Reason: "lost"}
	coordinatortest.Call(c.t, c.OperatorClient, protocol.Recall, recall)
}

// waitForLostFiles waits until reporter lists expectedCount files that the operator can abandon.
func (c *testCluster) waitForLostFiles(reporter *testNode, expectedCount int) {
	c.t.Helper()
	c.WaitUntil(func(t *assert.CollectT) {
		files, err := rpc.CallNode(
			c.t.Context(), c.OperatorClient, reporter.Node, protocol.ListLostFiles, protocol.Empty{})
		require.NoError(t, err)
		require.Len(t, files, expectedCount)
	})
}

// abandonFiles waits until reporter lists expectedCount files, and requires that exactly as many are abandoned.
func (c *testCluster) abandonFiles(reporter *testNode, expectedCount int) {
	c.t.Helper()
	c.waitForLostFiles(reporter, expectedCount)
	abandonedCount := 0
	require.NoError(c.t,
		operator.AbandonLostFiles(c.t.Context(), c.OperatorClient, func(protocol.LostFile) { abandonedCount++ }))
	require.Equal(c.t, expectedCount, abandonedCount)
}

// removeNode runs remove-node. onAbandoned may be nil.
func (c *testCluster) removeNode(node *testNode, onAbandoned func(protocol.LostFile)) error {
	options := operator.RemovalOptions{StallTimeout: time.Second, AbandonLostFile: onAbandoned}
	return operator.RemoveNode(c.t.Context(), c.OperatorClient, node.Name, options)
}

// requireUnfinishedMigration spans several passes of each running node.
func (c *testCluster) requireUnfinishedMigration() {
	c.t.Helper()
	c.waitForBackgroundPasses()
	epoch := c.GetDirectory().StorageEpoch
	layouts := c.listLayouts()
	require.True(c.t, slices.ContainsFunc(layouts, func(layout protocol.Layout) bool { return layout.Epoch < epoch }))
	require.False(c.t, slices.ContainsFunc(layouts, isAbandoned))
}

func isAbandoned(layout protocol.Layout) bool { return layout.Options.IsAbandoned }

// detachDisks restarts nodes with empty disks, and keeps their data for attachDisk.
func (c *testCluster) detachDisks(nodes ...*testNode) {
	for _, node := range nodes {
		node.Stop()
		shards := filepath.Join(node.DataDirectory, "shards")
		require.NoError(c.t, os.Rename(shards, shards+".detached"))
	}
	for _, node := range nodes {
		node.Restart()
	}
}

func (c *testCluster) attachDisk(node *testNode) {
	node.Stop()
	shards := filepath.Join(node.DataDirectory, "shards")
	require.NoError(c.t, os.RemoveAll(shards))
	require.NoError(c.t, os.Rename(shards+".detached", shards))
	node.Restart()
}

// corruptShardsOfFile flips one bit in each shard of fileDigest on node, whose records begin with that digest.
func corruptShardsOfFile(t *testing.T, node *testNode, fileDigest digest.Digest) {
	const payloadOffset = 300
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "shards", "*.segment"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := range len(content) - payloadOffset {
			if !bytes.HasPrefix(content[offset:], fileDigest[:]) {
				continue
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{content[offset+payloadOffset] ^ 1}, int64(offset+payloadOffset))
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
}

// stopFirstNode also stops the validators' panel node, which calls the leader under the same name.
func (c *testCluster) stopFirstNode() {
	c.StopValidators()
	c.Storage[0].Stop()
}

// startClusterWithSoleHolder has three nodes, of which only the first has shards. It is stopped.
func startClusterWithSoleHolder(t *testing.T) (c *testCluster, holder *testNode, release protocol.Release) {
	c = startCluster(t, 3)
	release = c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)
	c.stopFirstNode()
	c.detachDisks(c.Storage[1:]...)
	return c, c.Storage[0], release
}

func TestRemovalListsTheFilesOfAStoppedNodeAndKeepsThemUntilItReturns(t *testing.T) {
	c, holder, release := startClusterWithSoleHolder(t)
	c.startRemoval(holder)
	c.waitForLostFiles(c.Storage[1], calibrationCount+1)
	err := c.removeNode(holder, nil)
	require.ErrorContains(t, err, "--abandon-lost-files")
	require.ErrorContains(t, err, release.ReleaseID+" of "+release.Site)
	for _, fileDigest := range c.acknowledged[:calibrationCount] {
		require.ErrorContains(t, err, fileDigest.String())
	}

	// Neither a restart nor a recall gives up shards that may exist.
	c.recallSite(c.Sites[0])
	c.Storage[1].Restart()
	c.Storage[2].Restart()
	c.waitForLostFiles(c.Storage[1], calibrationCount+1)
	c.requireUnfinishedMigration()

	holder.Restart()
	c.waitForMigration()
	holder.Stop()
	c.requireAllFiles(c.Storage[1])
}

func TestRemovalAbandonsAndRecallsLostFilesOnRequest(t *testing.T) {
	c, holder, release := startClusterWithSoleHolder(t)
	var abandoned []digest.Digest
	require.NoError(t, c.removeNode(holder, func(file protocol.LostFile) {
		abandoned = append(abandoned, file.FileDigest)
	}))
	require.ElementsMatch(t, c.acknowledged, abandoned)
	c.waitForFullRedundancy(c.Storage[1:]...)
	changes := coordinatortest.Call(
		t, c.OpenClient(c.Storage[1].Name), protocol.GetCatalogChanges, protocol.CatalogRequest{})
	require.Contains(t, changes.Leaves[len(changes.Leaves)-1], "its file was lost")
	require.Contains(t, changes.Leaves[len(changes.Leaves)-1], release.ReleaseID)

	// The decision also holds for later migrations, and for nodes that have left.
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.changeNodes(protocol.StorageChange{Remove: []string{c.Storage[1].Name}})
	c.waitForFullRedundancy(c.Storage[2:]...)
}

// A recall is final, and each takes a ledger command, so a long list is outdated before its end.
func TestAbandonmentStopsWhenTheHolderReturns(t *testing.T) {
	c := startCluster(t, 3)
	holder := c.Storage[0]
	for range 6 {
		c.publishBatches(holder, 4) // With five sites, a model would be another file.
	}
	c.waitForFullRedundancy(c.Storage...)
	c.stopFirstNode()
	c.detachDisks(c.Storage[1:]...)
	c.startRemoval(holder)
	c.waitForLostFiles(c.Storage[1], len(c.acknowledged))
	abandonedCount := 0
	err := operator.AbandonLostFiles(t.Context(), c.OperatorClient, func(protocol.LostFile) {
		if abandonedCount++; abandonedCount == 1 {
			holder.Restart()
			c.waitForMigration()
		}
	})
	require.NoError(t, err)
	require.Positive(t, abandonedCount)
	require.Less(t, abandonedCount, len(c.acknowledged))
}

func TestRecallGivesUpOnlyItsOwnLostBatch(t *testing.T) {
	c := startCluster(t, 5)
	release := c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)
	c.detachDisks(c.Storage[1:]...)
	remaining := c.Storage[:4]
	c.startRemoval(c.Storage[4])
	c.waitForLostFiles(remaining[1], calibrationCount+1)
	require.Contains(t, c.getStatus(t, remaining[1]).LostBatches[0], "release "+release.ReleaseID+" of "+release.Site)

	c.recallSite(c.Sites[0])
	c.WaitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, layout.FileDigest == release.FileDigest, isAbandoned(layout))
		}
	})
	require.Len(t, c.GetDirectory().StorageNodes, 5)
	c.abandonFiles(remaining[1], calibrationCount)
	c.waitForMigration()
	c.waitForFullRedundancy(remaining...)

	// Nothing was deleted, so one returning disk restores the files, and their redundancy.
	for _, node := range remaining {
		node.Restart()
	}
	c.attachDisk(remaining[1])
	c.WaitUntil(func(t *assert.CollectT) { require.False(t, slices.ContainsFunc(c.listLayouts(), isAbandoned)) })
	c.waitForFullRedundancy(remaining...)
	remaining[0].Stop()
	remaining[1].Stop()
	c.requireAllFiles(remaining[2])
}

func TestSkippedFilesThatAreReadableRegainTheirRedundancy(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.Storage...)
	attempts := c.listBatchAttempts()
	added := []*testNode{c.startNewNode(), c.startNewNode()}
	added[0].Stop()
	added[1].Stop()
	c.startChange(protocol.StorageChange{Add: []protocol.Node{added[0].Node, added[1].Node}})
	coordinatortest.Call(t, c.OpenClient(c.Storage[0].Name), protocol.SkipLostFiles, attempts)
	c.waitForMigration()
	added[0].Restart()
	added[1].Restart()
	c.WaitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Len(t, layout.ListHolders(), len(c.Storage))
		}
	})
	c.waitForFullRedundancy(c.Storage...)
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(added[0])
}

func TestAbandonedFilesBlockNoReadableBatchAtAReusedAddress(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.Storage...)
	c.detachDisks(c.Storage...)
	c.abandonFiles(c.Storage[0], calibrationCount)
	release := c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)

	removed, added := c.Storage[2], c.startNewNode()
	removed.Stop()
	host, port, err := net.SplitHostPort(removed.Address)
	require.NoError(t, err)
	// The IPv4-mapped address is an alias, as a host name would be.
	added.Address = net.JoinHostPort("::ffff:"+host, port)
	added.Restart()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}, Remove: []string{removed.Name}})
	require.NoError(t, c.downloadFile(c.Reader, added.Address, release.FileDigest, ""))
}

func TestAbandonedFilesOfStoppedNodesBlockNoReadableBatch(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.Storage...)
	c.detachDisks(c.Storage...)
	c.abandonFiles(c.Storage[0], calibrationCount)
	release := c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)

	// With two of five target nodes taking no shard, the migration moves no readable file.
	change := protocol.StorageChange{Remove: []string{c.Storage[1].Name, c.Storage[2].Name}}
	for range 4 {
		change.Add = append(change.Add, c.startNewNode().Node)
	}
	c.keepOnlyArchives(c.Storage[5:]...)
	c.startChange(change)
	c.WaitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, layout.FileDigest != release.FileDigest, layout.Epoch == c.GetDirectory().StorageEpoch)
		}
	})

	c.keepOnlyArchives(c.Storage[1:3]...)
	c.Storage[5].Restart()
	c.Storage[6].Restart()
	require.NoError(t, c.downloadFile(c.Reader, c.Storage[0].Address, release.FileDigest, ""))
	c.waitForMigration()
	c.Storage[0].Stop()
	require.NoError(t, c.downloadFile(c.Reader, c.Storage[3].Address, release.FileDigest, ""))
}

func TestReturnedFileIsReportedUntilItIsRedundantAfterARestartDuringALaterMigration(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.Storage...)
	c.detachDisks(c.Storage[1:]...)
	c.abandonFiles(c.Storage[1], calibrationCount)
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.waitForFullRedundancy(c.Storage...)

	// One disk returns. With three of seven nodes taking no shard, the second migration rewrites no file.
	last := c.startNewNode()
	c.keepOnlyArchives(c.Storage[3], c.Storage[4], last)
	c.startChange(protocol.StorageChange{Add: []protocol.Node{last.Node}})
	c.attachDisk(c.Storage[1])
	added.Restart()
	c.requireAllFiles(added)
	c.WaitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, added)
		require.Positive(t, status.ScrubPassCount)
		require.False(t, status.IsFullyRedundant)
		require.Positive(t, status.MissingShardCount, "%+v", status)
	})

	for _, node := range []*testNode{c.Storage[3], c.Storage[4], last} {
		node.Restart()
	}
	c.WaitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.False(t, isAbandoned(layout))
			require.Len(t, layout.ListHolders(), len(c.Storage))
		}
	})
	c.waitForFullRedundancy(c.Storage...)
	c.Storage[0].Stop()
	c.Storage[1].Stop()
	c.requireAllFiles(added)
}

// startRemovalWithStoppedHolder leaves each file with the two shards that it needs: one on leaving, which
// runs, and one on holder, which is stopped.
func startRemovalWithStoppedHolder(t *testing.T) (c *testCluster, leaving, holder *testNode) {
	c = startCluster(t, 5)
	c.waitForFullRedundancy(c.Storage...)
	leaving, holder = c.Storage[0], c.Storage[1]
	holder.Stop()
	c.detachDisks(c.Storage[2:]...)
	c.startRemoval(leaving)
	err := c.removeNode(leaving, func(file protocol.LostFile) { t.Errorf("%s was abandoned", file.Description) })
	require.ErrorContains(t, err, "["+holder.Name+"]; start those nodes")
	c.requireUnfinishedMigration()
	return c, leaving, holder
}

func TestRemovalWaitsForBothStoppedHoldersOfAFile(t *testing.T) {
	c, leaving, holder := startRemovalWithStoppedHolder(t)
	leaving.Stop()
	c.waitForLostFiles(c.Storage[2], calibrationCount)
	c.requireUnfinishedMigration()
	holder.Restart()
	leaving.Restart()
	c.waitForMigration()
	leaving.Stop()
	holder.Stop()
	c.requireAllFiles(c.Storage[2])
}

func TestDeadHolderOfAnUnreadableFileIsRemovable(t *testing.T) {
	c, _, holder := startRemovalWithStoppedHolder(t)
	require.NoError(t, c.removeNode(holder, func(protocol.LostFile) {}))
	require.Len(t, c.GetDirectory().StorageNodes, 3)
}

func TestCorruptCalibrationDoesNotSilentlyBlockARemoval(t *testing.T) {
	c := startCluster(t, 3)
	calibration := c.listLayouts()[0]
	c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)
	c.stopFirstNode()
	corruptShardsOfFile(t, c.Storage[1], calibration.FileDigest)
	corruptShardsOfFile(t, c.Storage[2], calibration.FileDigest)
	// Each node detects its corrupt shard by the scrub of its start.
	c.Storage[1].Restart()
	c.Storage[2].Restart()
	for _, node := range c.Storage[1:] {
		c.WaitUntil(func(t *assert.CollectT) { require.Positive(t, c.getStatus(t, node).CorruptShardCount) })
	}
	require.ErrorContains(t, c.removeNode(c.Storage[0], nil), calibration.FileDigest.String())

	// Its shards are present, but it has not returned.
	require.NoError(t, c.removeNode(c.Storage[0], func(protocol.LostFile) {}))
	c.waitForBackgroundPasses()
	c.waitForFullRedundancy(c.Storage[1:]...)
}

func TestFullNodesListTheFilesThatAreLostDuringAMigration(t *testing.T) {
	c, holder, _ := startClusterWithSoleHolder(t)
	c.setDiskCapacity(8<<20, c.Storage[1:]...)
	c.startRemoval(holder)
	c.waitForLostFiles(c.Storage[1], calibrationCount+1)
	c.waitForLostFiles(c.Storage[2], calibrationCount+1)
}

func TestNoFileIsAbandonedWhileItsLeavingHolderAnswersTheOperator(t *testing.T) {
	c, holder, _ := startClusterWithSoleHolder(t)
	c.requireIsolatedHolderIsAwaited(holder)
}

func TestNoFileIsAbandonedWhileItsLeavingHolderPollsTheLeader(t *testing.T) {
	c, holder, _ := startClusterWithSoleHolder(t)
	c.blockConnections(c.Operator, holder)
	c.OperatorClient = c.OpenClient(c.Operator)
	c.requireIsolatedHolderIsAwaited(holder)
}

// requireIsolatedHolderIsAwaited removes holder, and runs it without a link to the other storage nodes.
func (c *testCluster) requireIsolatedHolderIsAwaited(holder *testNode) {
	t := c.t
	c.startRemoval(holder)
	remaining := c.Storage[1:]
	for _, node := range remaining {
		c.blockConnections(node.Name, holder)
		node.Restart()
	}
	c.blockConnections(holder.Name, remaining...)
	holder.Restart()
	c.waitForLostFiles(remaining[0], calibrationCount+1)
	c.waitForLostFiles(remaining[1], calibrationCount+1)
	c.requireAllFiles(holder)

	expectedAdvice := "cannot reach " + holder.Name
	report, err := health.Probe(t.Context(), c.OperatorClient, 0)
	require.NoError(t, err)
	require.NotContains(t, fmt.Sprint(report.CheckFunctions()), "abandon")
	require.ErrorContains(t, report.CheckFunctions(), expectedAdvice)
	require.ErrorContains(t, c.removeNode(holder, func(protocol.LostFile) {}), expectedAdvice)
	c.requireUnfinishedMigration()

	c.blockConnections(remaining[0].Name)
	remaining[0].Restart()
	c.waitForMigration()
	holder.Stop()
	c.requireAllFiles(remaining[1])
}

func TestLeavingHolderIsAwaitedWhileItIsKnownToRun(t *testing.T) {
	for name, restoreLink := range map[string]func(c *testCluster, holder *testNode){
		"it sends heartbeats": func(c *testCluster, holder *testNode) { holder.Restart() },
		"another node reaches it": func(c *testCluster, holder *testNode) {
			c.blockConnections(holder.Name, c.Storage[1:]...)
			holder.Restart()
			// With a full disk, this node migrates no file.
			c.blockConnections(c.Storage[2].Name)
			c.setDiskCapacity(1, c.Storage[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, holder, _ := startClusterWithSoleHolder(t)
			for _, node := range c.Storage[1:] {
				c.blockConnections(node.Name, holder)
				node.Restart()
			}
			c.startRemoval(holder)
			c.waitForLostFiles(c.Storage[1], calibrationCount+1)
			restoreLink(c, holder)
			c.waitForLostFiles(c.Storage[1], 0)
			c.waitForBackgroundPasses()
			status := c.getStatus(t, c.Storage[1])
			require.Empty(t, status.LostBatches)
			require.Contains(t, fmt.Sprint(status.MigrationProblems), holder.Name)
			holder.Stop()
			c.waitForLostFiles(c.Storage[1], calibrationCount+1)
		})
	}
}

func TestFileIsNotReportedAsLostOnceItsHolderIsReachable(t *testing.T) {
	c, holder, _ := startClusterWithSoleHolder(t)
	c.startRemoval(holder)
	c.waitForLostFiles(c.Storage[1], calibrationCount+1)
	// Without a leader, no node checks its lost files again.
	c.StopCoordinator(0)
	holder.Restart()
	c.WaitUntil(func(t *assert.CollectT) {
		require.Contains(t, c.getStatus(t, c.Storage[1]).ReachableNodes, holder.Name)
	})
	require.Empty(t, c.getStatus(t, c.Storage[1]).LostBatches)
}

func TestStatusRecoversOnceLostTilesAreAbandoned(t *testing.T) {
	c := startSealedCluster(t, 3)
	c.stopSealing()
	c.detachDisks(c.Storage...)
	c.WaitUntil(func(t *assert.CollectT) { require.Positive(t, c.getStatus(t, c.Storage[0]).LostTileCount) })
	c.WaitUntil(func(t *assert.CollectT) {
		require.NoError(t, operator.AbandonLostFiles(c.t.Context(), c.OperatorClient, func(protocol.LostFile) {}))
		for _, node := range c.Storage {
			status := c.getStatus(t, node)
			require.True(t, status.IsFullyRedundant && status.LostTileCount == 0, "%+v", status)
			require.Empty(t, status.LostBatches)
		}
	})
}
