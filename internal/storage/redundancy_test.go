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
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
)

// corruptSegments changes every byte of the node's shards, and leaves the index intact.
func corruptSegments(t *testing.T, node *testNode) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "shards", "*.segment"))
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
	c.publishBatches(c.Storage[0], 2)
	c.waitForFullRedundancy(c.Storage...)
	full := c.Storage[4]
	full.Options.DiskCapacity = filestore.ReservedSpace
	full.Stop()
	corruptSegments(t, full)
	full.Restart()
	c.WaitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, full)
		require.False(t, status.IsWritable)
		require.Positive(t, status.RepairedShardCount)
		require.Zero(t, status.MissingShardCount)
	})
}

func TestNodesAreHealthyAfterTheRecallOfALostDegradedBatch(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.Storage...)
	c.Storage[3].Stop()
	c.Storage[4].Stop()
	release := c.publishBatches(c.Storage[0], 1)
	require.Equal(t, 1, c.findLayout(release).DataShardCount)
	for _, node := range c.Storage[:3] {
		node.Stop()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	for _, node := range c.Storage {
		node.Restart()
	}
	// A node first waits a minute for the file to be re-encoded.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, node := range c.Storage {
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
	c.waitForFullRedundancy(c.Storage...)

	// The lost file keeps its layout, in which an added node has no shard.
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	c.waitForFullRedundancy(c.Storage...)
}

func TestRestartedNodeRemembersACorruptShard(t *testing.T) {
	c := startCluster(t, 3)
	release := c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)
	// Without the ledger there is no scrub, and without the other nodes no repair.
	node := c.Storage[0]
	c.StopCoordinator(0)
	c.Storage[1].Stop()
	c.Storage[2].Stop()
	corruptSegments(t, node)
	require.Error(t, c.downloadFile(c.Reader, node.Address, release.FileDigest, ""))
	expected := c.getStatus(t, node).MissingShardCount
	require.Positive(t, expected)

	node.Restart()
	require.Equal(t, expected, c.getStatus(t, node).MissingShardCount)
	c.RestartCoordinator(0)
	c.Storage[1].Restart()
	c.Storage[2].Restart()
	c.waitForFullRedundancy(c.Storage...)
}

func TestOutageOfTheLedgerOnlyDelaysTheReencodingThatFreesSpace(t *testing.T) {
	c := startCluster(t, 5)
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	c.waitForFullRedundancy(c.Storage...)
	c.StopCoordinator(0)
	for _, node := range c.Storage {
		c.WaitUntil(func(t *assert.CollectT) { require.True(t, c.getStatus(t, node).IsLagging) })
	}
	c.Storage[0].Options.DiskCapacity = fullFreeBytes
	c.Storage[0].Restart()
	// Each node makes several passes in which no node is responsible for any file.
	c.waitForBackgroundPasses()

	c.RestartCoordinator(0)
	c.WaitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, 3, layout.DataShardCount)
		}
	})
}

func TestNodeWithoutAnArchiveIsNotFullyRedundant(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Storage[0]
	path := filepath.Join(node.DataDirectory, "archive", "ledger")
	for range 3 {
		c.waitForFullRedundancy(node)
		require.FileExists(t, path)
		require.NoError(t, os.Remove(path))
	}
}

func TestCompressedFileIsRepairedAndServedUnchanged(t *testing.T) {
	c := startCluster(t, 5)
	c.RowCount = 20_000
	u := c.NewUpload(c.Sites[0])
	// The age and lactate columns come first.
	for index := range 2 * c.RowCount {
		u.Content[len(u.Content)-3*c.RowCount+index] %= 8
	}
	u.ContentDigest = digest.Sum(u.Content)
	layout := c.findLayout(c.publishUpload(c.Storage[0], u))
	require.Positive(t, layout.Options.CompressedSize)
	require.Less(t, layout.Options.CompressedSize, layout.FileSize*2/3)

	for _, node := range c.Storage[:2] {
		node.Stop()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		node.Restart()
	}
	c.waitForFullRedundancy(c.Storage...)
	for _, node := range c.Storage[2:] {
		node.Stop()
	}
	c.requireAllFiles(c.Storage[:2]...)
}

func TestWideCodeSurvivesAMinorityAndNarrowsWithoutANode(t *testing.T) {
	c := startCluster(t, 5)
	uploadNode := c.Storage[0]
	normalRelease := c.publishBatches(uploadNode, 1)
	require.LessOrEqual(t, c.findLayout(normalRelease).DataShardCount, 2, "the write rate is low")
	// A write that was slow enough to be hedged has one data shard until it is re-encoded.
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, 2, c.findLayout(normalRelease).DataShardCount) })
	c.setWideCodeRate(1, c.Storage...)
	var wideRelease protocol.Release
	// A node that is briefly slow narrows the code.
	for attemptCount := 0; attemptCount == 0 || c.findLayout(wideRelease).DataShardCount != 3; attemptCount++ {
		require.Less(t, attemptCount, 50, "no batch got the wide code")
		wideRelease = c.publishBatches(uploadNode, 1)
	}

	c.Storage[4].Stop()
	require.LessOrEqual(t, c.findLayout(c.publishBatches(uploadNode, 1)).DataShardCount, 2)
	c.Storage[3].Stop()
	require.Equal(t, 1, c.findLayout(c.publishBatches(uploadNode, 1)).DataShardCount)
	c.requireAllFiles(c.Storage[:3]...)

	for _, node := range c.Storage[3:] {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		node.Restart()
	}
	c.waitForFullRedundancy(c.Storage...)
	attempt := c.findLayout(wideRelease).Attempt
	added := c.startNewNode()
	c.setWideCodeRate(1, added)
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}, Remove: []string{uploadNode.Name}})
	c.waitForFullRedundancy(c.Storage[1:]...)
	require.Equal(t, attempt, c.findLayout(wideRelease).Attempt, "the replacement of a node moves one shard")
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(c.Storage[3:]...)
}

func TestFilesThatNeedAStoppedNodeAreCountedUntilItReturns(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)
	c.Storage[3].Stop()
	c.Storage[4].Stop()
	c.detachDisks(c.Storage[1:3]...)
	c.WaitUntil(func(t *assert.CollectT) {
		status := c.getStatus(t, c.Storage[1])
		require.Positive(t, status.UnavailableFileCount)
		require.Empty(t, status.LostBatches)
		require.Empty(t, status.MigrationProblems)
	})
	c.Storage[3].Restart()
	c.Storage[4].Restart()
	c.waitForFullRedundancy(c.Storage...)
	c.WaitUntil(func(t *assert.CollectT) { require.Zero(t, c.getStatus(t, c.Storage[1]).UnavailableFileCount) })
}
