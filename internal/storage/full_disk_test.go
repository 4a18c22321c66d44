package storage_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// limitFreeSpace restarts nodes with freeBytes left for shards, and waits until the first node plans for it.
func (c *testCluster) limitFreeSpace(freeBytes int64, nodes ...*testNode) {
	c.waitForFullRedundancy(c.Storage...)
	for _, node := range nodes {
		node.Options.DiskCapacity = c.waitForStoredBytes(node) + freeBytes
		node.Restart()
	}
	c.WaitUntil(func(t *assert.CollectT) {
		for _, observer := range c.Storage {
			for _, node := range nodes {
				require.True(t, observer.Server.ReportsFullDisk(node.Name))
			}
		}
	})
}

func TestNewFilesDoNotUseTheReserveOfFullNodes(t *testing.T) {
	c := startCluster(t, 5)
	fullNodes := c.Storage[3:]
	c.limitFreeSpace(filestore.ReservedSpace/2, fullNodes...)
	storedBytes := c.getStatus(t, fullNodes[0]).StoredBytes
	c.publishBatches(c.Storage[0], 3)
	c.waitForBackgroundPasses()
	require.LessOrEqual(t, c.getStatus(t, fullNodes[0]).StoredBytes, storedBytes)
	require.Zero(t, c.getStatus(t, fullNodes[0]).CollectedShardCount)

	for _, node := range fullNodes {
		node.Options.DiskCapacity = 0
		node.Restart()
	}
	c.waitForFullRedundancy(c.Storage...)
}

func TestClusterGrowsAfterTwoNodesHaveUsedTheirReserve(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.Storage[0], 3)
	c.limitFreeSpace(1<<20, c.Storage[3:]...)
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.Storage[0].Stop()
	c.Storage[1].Stop()
	c.requireAllFiles(added)
}

const (
	// A node with fullFreeBytes takes only re-encoded files, one with shrinkingFreeBytes only smaller shards,
	// and one with exhaustedFreeBytes no shard.
	fullFreeBytes      = 200 << 20
	shrinkingFreeBytes = 40 << 20
	exhaustedFreeBytes = 20 << 20
)

// fillNodes leaves the last exhaustedCount nodes without a reserve, and the others full.
func (c *testCluster) fillNodes(exhaustedCount int) {
	fullCount := len(c.Storage) - exhaustedCount
	c.waitForFullRedundancy(c.Storage...)
	for index, node := range c.Storage {
		node.Options.DiskCapacity = fullFreeBytes
		if index >= fullCount {
			node.Options.DiskCapacity = exhaustedFreeBytes
		}
		node.Stop()
	}
	for _, node := range c.Storage {
		node.Restart()
	}
	c.WaitUntil(func(t *assert.CollectT) {
		for _, observer := range c.Storage {
			for _, node := range c.Storage {
				require.True(t, observer.Server.ReportsFullDisk(node.Name))
			}
		}
	})
}

func (c *testCluster) setDiskCapacity(capacity int64, nodes ...*testNode) {
	for _, node := range nodes {
		node.Options.DiskCapacity = capacity
		node.Restart()
	}
}

// listBatchLayouts omits models and tiles, which may be written while nodes restart.
func (c *testCluster) listBatchLayouts() []protocol.Layout {
	return slices.DeleteFunc(c.listLayouts(), func(layout protocol.Layout) bool {
		return !slices.Contains(c.acknowledged, layout.FileDigest)
	})
}

func (c *testCluster) listBatchAttempts() (attempts []protocol.Attempt) {
	for _, layout := range c.listBatchLayouts() {
		attempts = append(attempts, layout.Attempt)
	}
	return attempts
}

func requireDataShardCount(t require.TestingT, expected int, layouts []protocol.Layout) {
	require.NotEmpty(t, layouts)
	for _, layout := range layouts {
		require.Equal(t, expected, layout.DataShardCount, "%+v", layout)
	}
}

func TestReencodingResumesOnceNodesRegainTheirReserve(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.Storage[0], 6)
	c.fillNodes(2)
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	c.waitForBackgroundPasses()

	c.setDiskCapacity(fullFreeBytes, c.Storage[3:5]...)
	c.WaitUntil(func(t *assert.CollectT) { requireDataShardCount(t, 3, c.listBatchLayouts()) })
}

func TestAddingANodeRewritesNoFileWhileTwoNodesHaveNoReserve(t *testing.T) {
	c := startCluster(t, 6)
	c.fillNodes(2)
	attempts := c.listBatchAttempts()
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	require.ElementsMatch(t, attempts, c.listBatchAttempts())
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(added)
}

// The files of a cluster's last days have no shard on the nodes that were full first.
func TestFullNodesWriteNothingWhileAnAddedNodeIsNotRunning(t *testing.T) {
	c := startCluster(t, 6)
	c.limitFreeSpace(fullFreeBytes, c.Storage[4:]...)
	c.publishBatches(c.Storage[0], 3)
	c.setDiskCapacity(fullFreeBytes, c.Storage[:4]...)
	c.waitForBackgroundPasses()
	attempts := c.listBatchAttempts()
	added := c.startNewNode()
	added.Stop()
	change := protocol.StorageChange{Add: []protocol.Node{added.Node}}
	c.startChange(change)
	c.waitForBackgroundPasses()

	added.Restart()
	c.waitForMigration()
	require.ElementsMatch(t, attempts, c.listBatchAttempts())
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(added)
}

func TestRemovalWritesNoOversizedShardToAFullNode(t *testing.T) {
	c := startCluster(t, 6)
	c.fillNodes(2)
	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	c.startChange(change)
	c.waitForBackgroundPasses()
	requireDataShardCount(t, 3, c.listBatchLayouts())

	c.setDiskCapacity(fullFreeBytes, c.Storage[4])
	c.waitForMigration()
	requireDataShardCount(t, 2, c.listBatchLayouts())
}

func TestRemovalFromAFullClusterProceedsWithOneNodeDown(t *testing.T) {
	c := startCluster(t, 7)
	c.fillNodes(0)
	c.Storage[1].Stop()
	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	c.startChange(change)
	c.waitForMigration()
	c.Storage[0].Stop()
	c.Storage[2].Stop()
	c.requireAllFiles(c.Storage[6])
}

// startRemovalWithoutSpaceForLargerShards removes one of seven nodes while c.Storage[1] is down.
func startRemovalWithoutSpaceForLargerShards(t *testing.T) *testCluster {
	c := startCluster(t, 7)
	c.publishBatches(c.Storage[0], 3)
	c.limitFreeSpace(100<<20, c.Storage...)
	c.Storage[1].Stop()
	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	c.startChange(change)
	c.waitForBackgroundPasses()
	return c
}

func TestLargerShardsLeavePartOfTheReserve(t *testing.T) {
	c := startRemovalWithoutSpaceForLargerShards(t)
	requireDataShardCount(t, 3, c.listBatchLayouts())
	c.Storage[1].Restart()
	c.waitForMigration()
}

// Fewer holders need larger shards, so the removal cannot proceed.
func TestRemovalWithoutSpaceForLargerShardsNamesTheMissingBytes(t *testing.T) {
	c := startRemovalWithoutSpaceForLargerShards(t)
	err := c.removeNode(c.Storage[0], nil)
	require.Error(t, err)
	match := regexp.MustCompile(`lacks up to (\d+) bytes`).FindStringSubmatch(err.Error())
	require.NotNil(t, match, "%v", err)
	missingBytes, err := strconv.ParseInt(match[1], 10, 64)
	require.NoError(t, err)
	for _, node := range c.Storage[2:] {
		c.setDiskCapacity(node.Options.DiskCapacity+missingBytes, node)
	}
	c.waitForMigration()
}

// replaceNodeOfFullCluster replaces the first of six nodes. The last exhaustedCount have no reserve, and the
// last one lacks the newest files.
func replaceNodeOfFullCluster(t *testing.T, exhaustedCount int) *testCluster {
	c := startCluster(t, 6)
	c.limitFreeSpace(exhaustedFreeBytes, c.Storage[5])
	c.publishBatches(c.Storage[0], 3)
	c.setDiskCapacity(fullFreeBytes, c.Storage[:6-exhaustedCount]...)
	c.setDiskCapacity(exhaustedFreeBytes, c.Storage[6-exhaustedCount:5]...)
	c.WaitUntil(func(t *assert.CollectT) {
		for _, observer := range c.Storage {
			for _, node := range c.Storage {
				require.True(t, observer.Server.ReportsFullDisk(node.Name))
			}
		}
	})
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	c.startChange(change)
	c.waitForMigration()
	return c
}

func TestReplacementInAFullClusterFinishesWhileOneNodeHasNoReserve(t *testing.T) {
	c := replaceNodeOfFullCluster(t, 1)
	// The new membership tolerates fewer faults, so the rewritten files regain their data shard count.
	c.WaitUntil(func(t *assert.CollectT) { requireDataShardCount(t, 3, c.listBatchLayouts()) })
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(c.Storage[6])
}

func TestReplacementInAFullClusterFinishesWhileTwoNodesHaveNoReserve(t *testing.T) {
	c := replaceNodeOfFullCluster(t, 2)
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(c.Storage[6])
}

func TestOneAddedNodeFreesSpaceWhileTwoNodesHaveNoReserve(t *testing.T) {
	c := startCluster(t, 5)
	c.fillNodes(2)
	c.setDiskCapacity(shrinkingFreeBytes, c.Storage[3:]...)
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.WaitUntil(func(t *assert.CollectT) { requireDataShardCount(t, 3, c.listBatchLayouts()) })
	c.Storage[0].Stop()
	c.Storage[1].Stop()
	c.requireAllFiles(added)
}

// Opening a named pipe without a reader blocks, as any write to a stalled disk does.
func TestStalledDiskIsReportedWithoutAShardWrite(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.Storage...)
	stalled := c.Storage[1]
	pipePath := filepath.Join(stalled.DataDirectory, "pipe")
	probePath := filepath.Join(stalled.DataDirectory, "shards", "stall-probe")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	require.NoError(t, os.Rename(pipePath, probePath))
	resumeDisk := sync.OnceFunc(func() {
		require.NoError(t, os.Rename(probePath, pipePath))
		pipe, err := os.OpenFile(pipePath, os.O_RDWR, 0)
		require.NoError(t, err)
		t.Cleanup(func() { _ = pipe.Close() })
	})
	defer resumeDisk()

	// A node that its peers find unwritable is responsible for no fit.
	c.WaitUntil(func(t *assert.CollectT) {
		require.False(t, c.getStatus(t, stalled).IsWritable)
		require.Contains(t, c.getStatus(t, c.Storage[0]).UnwritableNodes, stalled.Name)
	})
	c.requireAllFiles(stalled)
	resumeDisk()
	c.WaitUntil(func(t *assert.CollectT) { require.True(t, c.getStatus(t, stalled).IsWritable) })
}

func TestFullDiskServesEntriesThatThePoolIndexLacks(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Storage[0]
	version := c.publishBatches(node, 2).Version
	c.waitForFullRedundancy(node)
	node.Stop()
	directory := filepath.Join(node.DataDirectory, "catalog")
	index, err := catalog.OpenIndex(directory)
	require.NoError(t, err)
	require.NoError(t, index.Update(func(store kv.ReadWriter) error {
		for key := range store.Scan([]byte("x1/"), []byte("x10")) {
			store.Delete(key)
		}
		return nil
	}))
	require.NoError(t, index.Close())
	// An index that cannot write its probe file stays read-only, as on a full disk.
	require.NoError(t, os.Remove(filepath.Join(directory, "probe")))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "probe"), 0o700))
	node.Restart()
	c.WaitUntil(func(t *assert.CollectT) {
		_, err := rpc.Call(c.t.Context(), c.Reader, node.Address, protocol.GetLogIndex,
			protocol.LogIndexRequest{Version: version, Table: testSchema.Name})
		require.NoError(t, err)
	})

	description, err := rpc.Call(t.Context(), c.Reader, node.Address, protocol.DescribeBatches,
		protocol.DescriptionRequest{BatchSelection: protocol.BatchSelection{Version: version, Table: testSchema.Name}})
	require.NoError(t, err)
	require.EqualValues(t, 2, description.BatchCount)
}

func TestPinnedViewStopsWaitingForTheLatestRecallsBeforeItsDeadline(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Storage[0]
	number := c.publishBatches(node, 1).Version
	version, err := c.openPool().OpenVersion(t.Context(), number)
	require.NoError(t, err)
	entries, err := rpc.Call(t.Context(), c.Reader, node.Address, protocol.GetEntries,
		protocol.EntriesRequest{Version: number, Indexes: []int64{number - 1}})
	require.NoError(t, err)
	node.Stop()
	nodeClient := c.OpenClient(node.Name)
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetLatest,
		func(ctx context.Context, _ protocol.Peer, latest protocol.LatestRequest) (protocol.CheckpointResponse, error) {
			return rpc.CallLeader(ctx, nodeClient, protocol.GetLatest, latest)
		})
	rpc.Handle(router, protocol.GetEntries,
		func(context.Context, protocol.Peer, protocol.EntriesRequest) ([]protocol.ProvenEntry, error) {
			return entries, nil
		})
	rpc.Handle(router, protocol.DescribeBatches, func(
		ctx context.Context, _ protocol.Peer, request protocol.DescriptionRequest,
	) (description protocol.BatchDescription, _ error) {
		if request.MinLogSize > 0 {
			<-ctx.Done()
		}
		return description, protocol.NewError(protocol.CodeInvalid, "answer without min_log_size")
	})
	c.StartServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, nodeClient.Identity.NewServerTLSConfig(), router)
	}, c.OpenListener(node.Address))

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = version.OpenView(ctx, testSchema.Name, client.ViewPublished)
	require.ErrorContains(t, err, "answer without min_log_size")
}

// P2 covers every acknowledged batch, and auditors need the rejected ones as evidence.
func TestRejectedBatchStaysReadable(t *testing.T) {
	c := startCluster(t, 1)
	c.StopValidators()
	c.StartValidators(c.Sites, func(*coordinatortest.Site, protocol.Assignment) bool { return false })
	release := c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[0]))
	require.Equal(t, protocol.StateRejected, release.State)
	c.waitForBackgroundPasses()
	c.requireAllFiles(c.Storage[0])
}

// The default quota does not depend on the storage nodes' capacity.
func TestOneSiteWithinTheDefaultQuotaCannotFillTheStorage(t *testing.T) {
	const freeSpace = 1 << 20
	c := startCluster(t, 1)
	node := c.Storage[0]
	node.Options.DiskCapacity = filestore.ReservedSpace + c.getStatus(t, node).StoredBytes + freeSpace
	node.Restart()
	c.RowCount = 50_000
	c.publishBatches(node, 1)
	c.WaitUntil(func(t *assert.CollectT) {
		_, err := c.NewUpload(c.Sites[0]).SendOnce(c.t.Context(), node.Address)
		require.Contains(t, []protocol.Code{protocol.CodeStorageFull, protocol.CodeOverQuota}, protocol.GetCode(err))
	})

	for index, hasProblem := range []bool{true, false} {
		problem, err := rpc.Call(
			t.Context(), c.Sites[index].Client, node.Address, protocol.GetWriteProblem, protocol.Empty{})
		require.NoError(t, err)
		require.Equal(t, hasProblem, problem != "", problem)
	}
	_, err := c.NewUpload(c.Sites[1]).Send(c.t.Context(), node.Address)
	require.NoError(t, err)
}

func TestWritesContinueAfterTheLedgerHasExpiredAttempts(t *testing.T) {
	c := startCluster(t, 1)
	attemptCount := 0
	minTimeMs := time.Now().Add(time.Hour).UnixMilli()
	// The ledger answers so after its clock was far ahead, or if that of the node is far behind.
	register := func(_ context.Context, layout protocol.Layout) error {
		attemptCount++
		if layout.AttemptID.GetStartTimeMs() >= minTimeMs {
			return nil
		}
		return &protocol.Error{Code: protocol.CodeOutdatedLayout, MinAttemptTimeMs: minTimeMs}
	}
	require.NoError(t, c.Storage[0].Server.StoreFile(t.Context(), filecache.NewFile([]byte("file")), register))
	require.Equal(t, 2, attemptCount)
}
