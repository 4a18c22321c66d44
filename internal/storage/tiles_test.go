package storage_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/admin/ledgerbackup"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/coordinator/tiles"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/tile"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// sealedCluster has accepted releases whose records of every kind are in tiles.
type sealedCluster struct {
	*testCluster
	uploads  []*coordinatortest.Upload
	releases []protocol.Release
	// oldBackupPath predates every release and every seal.
	oldBackupPath string
}

func startSealedCluster(t *testing.T, nodeCount int) *sealedCluster {
	c := &sealedCluster{testCluster: startCluster(t, nodeCount)}
	c.oldBackupPath = c.SaveBackup()
	c.startSealing()
	c.publishAndSeal()
	return c
}

func (c *sealedCluster) startSealing() {
	c.SealPolicy = tiles.SealPolicy{MinRecordCount: 4, Delay: 50 * time.Millisecond}
	c.RestartCoordinator(0)
}

// stopSealing returns once every catalog has every sealed layout. The Delay of startSealing is below
// protocol.PollTimeout, so a tile may hold layouts that no catalog has, and its loss would block all catalogs.
func (c *sealedCluster) stopSealing() {
	c.SealPolicy.MinRecordCount = tiles.DefaultSealPolicy.MinRecordCount
	c.RestartCoordinator(0)
	c.waitForFullRedundancy(c.Storage...)
}

// publishAndSeal uses too few sites for a consensus model.
func (c *sealedCluster) publishAndSeal() {
	firstIndex := len(c.releases)
	for index := range 10 {
		c.uploads = append(c.uploads, c.NewUpload(c.Sites[index%3]))
		c.releases = append(c.releases, c.publishUpload(c.Storage[0], c.uploads[firstIndex+index]))
	}
	sealedRelease := c.releases[firstIndex+3]
	c.WaitUntil(func(t *assert.CollectT) {
		ends := map[protocol.TileKind]uint64{}
		for _, descriptor := range c.listTiles() {
			ends[descriptor.Kind] = descriptor.End
		}
		require.Len(t, ends, len(protocol.TileKinds))
		require.Greater(t, ends[protocol.TileReleases], sealedRelease.Sequence)
		require.Greater(t, ends[protocol.TileEvents], c.countEvents()-6)
		require.GreaterOrEqual(t, ends[protocol.TileLeaves], uint64(sealedRelease.Version))
		require.Greater(t, ends[protocol.TileLayouts], sealedRelease.Sequence)
	})
}

func (c *sealedCluster) countEvents() uint64 {
	signed := coordinatortest.Call(c.t, c.Auditor, protocol.GetTrailHead, protocol.Empty{})
	head, err := audit.OpenHead(signed, c.Auditor.Identity.PoolVerifier)
	require.NoError(c.t, err)
	return head.EventCount
}

func (c *sealedCluster) listTiles() []protocol.TileDescriptor {
	descriptors, err := ledgerbackup.ListAllTiles(c.t.Context(), c.OperatorClient)
	require.NoError(c.t, err)
	return descriptors
}

// requireHistory first empties the coordinator's cache of tiles.
func (c *sealedCluster) requireHistory() {
	c.t.Helper()
	c.RestartCoordinator(0)
	for index, expected := range c.releases {
		site := c.uploads[index].Publisher.Client
		actual := coordinatortest.Call(
			c.t,
			site,
			protocol.GetRelease,
			protocol.ReleaseRequest{ReleaseID: expected.ReleaseID},
		)
		require.Equal(c.t, expected, actual)
		require.Contains(
			c.t,
			coordinatortest.Call(c.t, site, protocol.ListReleases, protocol.ListReleasesRequest{}),
			expected,
		)
	}
	var export bytes.Buffer
	_, err := audit.Export(c.t.Context(), c.Auditor, &export)
	require.NoError(c.t, err)
	_, err = audit.Verify(&export, c.Auditor.Identity.PoolVerifier, nil)
	require.NoError(c.t, err)
}

// requireCatalog compares the pool log of node with the coordinator's.
func (c *sealedCluster) requireCatalog(node *testNode) {
	request := protocol.PageRequest{Version: c.releases[len(c.releases)-1].Version}
	expected := coordinatortest.Call(c.t, c.Reader, protocol.GetPage, request)
	require.Len(c.t, expected.Leaves, int(request.Version))
	c.WaitUntil(func(t *assert.CollectT) {
		actual, err := rpc.Call(c.t.Context(), c.Reader, node.Address, protocol.GetPage, request)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

// deleteData restarts nodes at once, each without the named part of its data directory.
func (c *testCluster) deleteData(part string, nodes ...*testNode) {
	for _, node := range nodes {
		node.Stop()
		require.NoError(c.t, os.RemoveAll(filepath.Join(node.DataDirectory, part)))
	}
	for _, node := range nodes {
		node.Restart()
	}
}

// eraseLedger stops the coordinator, and deletes its data and the named part of every storage node's.
func (c *sealedCluster) eraseLedger(storagePart string) {
	c.EraseCoordinators()
	c.deleteData(storagePart, c.Storage...)
}

// restoreAsNewPool also lets every member rejoin.
func (c *sealedCluster) restoreAsNewPool(options restore.Options) {
	c.StopValidators()
	c.RestoreAsNewPool(options)
	c.RejoinMembers()
}

func (c *sealedCluster) saveTiles() (directory string) {
	directory = filepath.Join(c.t.TempDir(), "tiles")
	_, err := ledgerbackup.DownloadTiles(c.t.Context(), c.OperatorClient, directory)
	require.NoError(c.t, err)
	return directory
}

func TestSealedReleaseKeepsItsOutcome(t *testing.T) {
	c := startSealedCluster(t, 3)
	repeated, err := c.uploads[0].Send(c.t.Context(), c.Storage[1].Address)
	require.NoError(t, err)
	require.Equal(t, c.releases[0], repeated)

	reusedID := c.NewUpload(c.Sites[0])
	reusedID.ReleaseID = c.uploads[0].ReleaseID
	renamed := *c.uploads[0]
	renamed.ReleaseID = "renamed"
	for _, conflicting := range []*coordinatortest.Upload{reusedID, &renamed} {
		_, err = conflicting.Send(c.t.Context(), c.Storage[1].Address)
		requireCode(t, protocol.CodeConflict, err)
	}
	coordinatortest.Call(t, c.OperatorClient, protocol.Recall, protocol.RecallRequest{
		RequestID: "recall", Site: c.Sites[0].Name, ReleaseID: c.uploads[0].ReleaseID, Reason: "test",
	})
	c.requireHistory()

	tileDigest := c.listTiles()[0].Digest
	for _, client := range []*rpc.Client{c.Sites[0].Client, c.Reader} {
		// The node is unavailable until it has reconnected to the restarted coordinator.
		_, err := rpc.RetryTransient(t.Context(), func(context.Context) (any, error) {
			return nil, c.downloadFile(client, c.Storage[0].Address, tileDigest, "")
		})
		requireCode(t, protocol.CodeForbidden, err)
	}
}

func TestSealedHistorySurvivesEachMinorityInTurn(t *testing.T) {
	c := startSealedCluster(t, 5)
	for _, minority := range [][]*testNode{c.Storage[:2], c.Storage[2:4], c.Storage[3:]} {
		for _, node := range minority {
			node.Stop()
		}
		c.requireHistory()
		c.deleteData("", minority...)
		c.waitForFullRedundancy(c.Storage...)
		c.requireCatalog(minority[0])
	}
	c.requireAllFiles(c.Storage[0])
}

func TestEveryCatalogIsRebuiltFromTiles(t *testing.T) {
	c := startSealedCluster(t, 3)
	c.StopCoordinator(0)
	c.deleteData("catalog", c.Storage...)
	c.RestartCoordinator(0)
	c.waitForFullRedundancy(c.Storage...)
	c.requireCatalog(c.Storage[2])
	c.requireAllFiles(c.Storage...)
	c.requireHistory()
}

func TestUncommittedTileIsCollected(t *testing.T) {
	c := startSealedCluster(t, 3)
	leader := c.OpenClient(c.Coordinators[0].Name)
	file := (&tile.Tile{Kind: protocol.TileEvents}).Encode()
	layout, err := rpc.Call(t.Context(), leader, c.Storage[0].Address, protocol.StoreTile, file)
	require.NoError(t, err)
	require.Equal(t, digest.Sum(file), layout.FileDigest)
	c.RestartCoordinator(0)
	c.WaitUntil(func(t *assert.CollectT) {
		_, err := rpc.Call(c.t.Context(), leader, c.Storage[0].Address, protocol.ReadTile, layout)
		requireCode(t, protocol.CodeUnavailable, err)
	})
	// The failed read must not have queued a repair, which could never finish.
	c.waitForFullRedundancy(c.Storage...)
	c.publishAndSeal()
	c.requireHistory()
}

func TestTilesMoveWithTheMembership(t *testing.T) {
	c := startSealedCluster(t, 1)
	added := []*testNode{c.startNewNode(), c.startNewNode()}
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added[0].Node, added[1].Node}})
	c.changeNodes(protocol.StorageChange{Remove: []string{c.Storage[0].Name}})
	c.Storage[0].Stop()
	c.requireHistory()
	c.deleteData("catalog", added...)
	c.requireCatalog(added[0])
	c.requireAllFiles(added...)
}

func TestRestoreKeepsSealedHistory(t *testing.T) {
	c := startSealedCluster(t, 3)
	for _, backupPath := range []string{c.oldBackupPath, c.SaveBackup(), ""} {
		c.EraseCoordinators()
		c.Restore(restore.Options{BackupPath: backupPath})
		c.publishAndSeal()
		c.requireHistory()
	}
	c.requireAllFiles(c.Storage[0])
}

func TestBackupAloneRestoresSealedHistory(t *testing.T) {
	c := startSealedCluster(t, 3)
	options := restore.Options{BackupPath: c.SaveBackup(), TileDirectory: c.saveTiles()}
	c.eraseLedger("")
	c.restoreAsNewPool(options)
	counts, err := ledgerbackup.RestoreTiles(t.Context(), c.OperatorClient, options.TileDirectory)
	require.NoError(t, err)
	require.Positive(t, counts.CopiedCount)
	c.requireHistory()
	c.requireCatalog(c.Storage[0])
	c.StartValidators(c.Sites, nil)
	c.publishAndSeal()
}

func TestBackupWithoutItsTilesNeedsTheOperatorsConsent(t *testing.T) {
	c := startSealedCluster(t, 1)
	options := restore.Options{BackupPath: c.SaveBackup(), TileDirectory: t.TempDir()}
	c.eraseLedger("")
	refused := options
	refused.AllowsNewPoolID, refused.OperatorName, refused.InvitationPath = true, c.Operator, filepath.Join(
		t.TempDir(),
		"i",
	)
	_, err := c.TryRestore(refused)
	require.ErrorContains(t, err, "--allow-missing-tiles")
	require.NoFileExists(t, refused.InvitationPath)

	options.AllowsMissingTiles = true
	c.restoreAsNewPool(options)
	c.WaitUntil(func(t *assert.CollectT) {
		report, err := health.Probe(c.t.Context(), c.OperatorClient, 0)
		require.NoError(t, err)
		require.ErrorContains(t, report.CheckFunctions(), "restore-tiles")
	})
	counts, err := ledgerbackup.RestoreTiles(t.Context(), c.OperatorClient, options.TileDirectory)
	require.ErrorContains(t, err, "has no intact copy")
	require.Positive(t, counts.MissingCount)
}

// The coordinator's ledger has the layouts that replaced the sealed ones of the backup.
func TestRestoreWithoutArchivesFollowsReplacedLayouts(t *testing.T) {
	c := startSealedCluster(t, 3)
	c.Storage[2].Stop()
	c.publishAndSeal()
	backupPath := c.SaveBackup()
	c.Storage[2].Restart()
	c.waitForFullRedundancy(c.Storage...)

	c.StopCoordinator(0)
	c.deleteData("archive", c.Storage...)
	c.Restore(restore.Options{BackupPath: backupPath})
	c.requireHistory()
	c.deleteData("catalog", c.Storage...)
	c.waitForFullRedundancy(c.Storage...)
	c.requireAllFiles(c.Storage[0])
}

// A second disaster follows the first restore, and the operator takes a backup of the abandoned pool.
func TestArchivesOfANewPoolOutrankALongerBackupOfTheEarlierOne(t *testing.T) {
	c := startSealedCluster(t, 3)
	sealedBackupPath := c.SaveBackup()
	c.SealPolicy = tiles.DefaultSealPolicy
	c.eraseLedger("")
	c.restoreAsNewPool(restore.Options{BackupPath: c.oldBackupPath})
	expected := coordinatortest.Call(t, c.OperatorClient, protocol.GetStatus, protocol.Empty{}).Version

	c.EraseCoordinators()
	require.Equal(t, expected, c.Restore(restore.Options{BackupPath: sealedBackupPath}).Version)
}

func TestCacheServesNoPageOfAnEarlierPoolID(t *testing.T) {
	c := startCluster(t, 1)
	cache := c.JoinMember("cache", protocol.RoleCache)
	cacheAddress, stopCache := c.startCache(1 << 20)
	getLeaves := func(caller *rpc.Client, address string) []string {
		leaves, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) ([]string, error) {
			page, err := rpc.Call(ctx, caller, address, protocol.GetPage, protocol.PageRequest{Version: 1})
			return page.Leaves, err
		})
		require.NoError(t, err)
		return leaves
	}
	getCachedLeaves := func() []string {
		client := rpc.NewCacheClient(c.Reader.Identity)
		defer client.Close()
		return getLeaves(client, cacheAddress)
	}
	backupPath := c.SaveBackup()
	c.publishBatches(c.Storage[0], 1)
	lostLeaves := getCachedLeaves()
	earlierClient := rpc.NewCacheClient(c.Reader.Identity)
	defer earlierClient.Close()
	require.Equal(t, lostLeaves, getLeaves(earlierClient, cacheAddress))

	c.StopValidators()
	c.Storage[0].Stop()
	rollBackNode := c.SaveDisk(c.Storage[0].Name)
	c.EraseCoordinators()
	c.deleteData("", c.Storage...)
	c.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
	c.RejoinMembers()
	// The new pool revokes the cache's key, so until its restart the cache could answer only from a stored page.
	request := protocol.PageRequest{Version: 1}
	_, err := rpc.Call(t.Context(), earlierClient, cacheAddress, protocol.GetPage, request)
	require.Error(t, err)
	stopCache()
	c.RejoinMember(cache.Identity.Peer)
	cacheAddress, _ = c.startCache(1 << 20)
	expected := getLeaves(c.Reader, c.Coordinators[0].Address)
	require.NotEqual(t, lostLeaves, expected)

	// The node reaches no leader, and so holds the earlier pool. The cache may pass its page on, or refuse it.
	c.StopCoordinator(0)
	c.Storage[0].Stop()
	rollBackNode()
	c.Storage[0].Restart()
	require.Equal(t, lostLeaves, getLeaves(c.Reader, c.Storage[0].Address))
	laterClient := rpc.NewCacheClient(c.Reader.Identity)
	defer laterClient.Close()
	_, _ = rpc.Call(t.Context(), laterClient, cacheAddress, protocol.GetPage, request)

	c.deleteData("", c.Storage...)
	c.RestartCoordinator(0)
	require.Equal(t, expected, getLeaves(c.Reader, c.Storage[0].Address))
	require.Equal(t, expected, getCachedLeaves())
}

func TestBackupReplacesACorruptTile(t *testing.T) {
	c := startSealedCluster(t, 1)
	directory := t.TempDir()
	_, err := ledgerbackup.DownloadTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	path := filepath.Join(directory, entries[0].Name())
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, make([]byte, len(expected)), 0o600))

	_, err = ledgerbackup.DownloadTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestBackupCopiesOnlyNewTilesAndRestoresLostOnes(t *testing.T) {
	c := startSealedCluster(t, 1)
	directory := filepath.Join(t.TempDir(), "tiles")
	first, err := ledgerbackup.DownloadTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	require.Equal(t, first.TotalCount, first.CopiedCount)
	c.publishAndSeal()
	c.SealPolicy = tiles.DefaultSealPolicy
	c.RestartCoordinator(0)
	second, err := ledgerbackup.DownloadTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	require.Positive(t, second.CopiedCount)
	require.Equal(t, second.TotalCount-first.TotalCount, second.CopiedCount)

	counts, err := ledgerbackup.RestoreTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	require.Equal(t, ledgerbackup.TileCounts{TotalCount: second.TotalCount}, counts)
	c.deleteData("", c.Storage...)
	// A restore that is repeated across the epoch change would not count its tile.
	c.JoinMember("later", protocol.RoleReader)
	counts, err = ledgerbackup.RestoreTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	require.Equal(t, second.TotalCount, counts.CopiedCount)
	c.requireHistory()
	c.requireCatalog(c.Storage[0])
}

func TestLostTilesAreReportedAndBlockNoRecallOrAbandonment(t *testing.T) {
	c := startSealedCluster(t, 5)
	c.stopSealing()
	remaining := c.Storage[:4]
	removed := c.Storage[4]
	removed.Stop()
	c.RestartCoordinator(0) // It forgets its cached tiles.
	c.GetDirectory()
	c.deleteData("", remaining[1:]...)
	c.WaitUntil(func(t *assert.CollectT) { require.NotZero(t, c.getStatus(t, remaining[1]).Version) })
	for _, release := range c.releases {
		recall := protocol.RecallRequest{
			RequestID: release.ReleaseID,
			Site:      release.Site,
			ReleaseID: release.ReleaseID,
			Reason:    "lost",
		}
		coordinatortest.Call(t, c.OperatorClient, protocol.Recall, recall)
	}
	c.startRemoval(removed)
	c.WaitUntil(func(t *assert.CollectT) { require.Positive(t, c.getStatus(t, remaining[1]).LostTileCount) })
	require.NoError(t, c.removeNode(removed, func(protocol.LostFile) {}))

	// A repeat whose outcome is unreadable must not be admitted.
	node := c.OpenClient(remaining[0].Name)
	_, err := rpc.Call(t.Context(), node, c.Coordinators[0].Address, protocol.CheckUpload, c.uploads[0].Manifest)
	requireCode(t, protocol.CodeUnavailable, err)
	c.publishBatches(remaining[0], 1)
}

// The catalogs have the latest version, and lack only layouts. They can confirm no loss, so the nodes report none.
func TestReadingFailsWhileEveryCatalogPrecedesALostTile(t *testing.T) {
	c := startSealedCluster(t, 3)
	c.stopSealing()
	position := c.getStatus(t, c.Storage[0]).CatalogPosition
	oldCatalogs := t.TempDir()
	for _, node := range c.Storage {
		node.Stop()
		catalog := os.DirFS(filepath.Join(node.DataDirectory, "catalog"))
		require.NoError(t, os.CopyFS(filepath.Join(oldCatalogs, node.Name), catalog))
		node.Restart()
	}
	c.startSealing()
	// Each invitation adds an event, and each tile of events a layout.
	for index := 0; !slices.ContainsFunc(c.listTiles(), func(descriptor protocol.TileDescriptor) bool {
		return descriptor.Kind == protocol.TileLayouts && descriptor.End > position.LayoutRevision+1
	}); index++ {
		c.JoinMember(fmt.Sprint("reader-", index), protocol.RoleReader)
	}
	c.stopSealing()
	c.RestartCoordinator(0) // It forgets the tiles that the catalogs have read.
	c.GetDirectory()
	for _, node := range c.Storage {
		node.Stop()
		catalog := filepath.Join(node.DataDirectory, "catalog")
		require.NoError(t, os.RemoveAll(catalog))
		require.NoError(t, os.Rename(filepath.Join(oldCatalogs, node.Name), catalog))
	}
	c.detachDisks(c.Storage...)

	c.WaitUntil(func(t *assert.CollectT) {
		report, err := health.Probe(c.t.Context(), c.OperatorClient, 0)
		require.NoError(t, err)
		require.NotNil(t, report.Status)
		require.Equal(t, position.Version, report.Version)
		require.Contains(t, fmt.Sprint(report.Reading.Problems), "restore-tiles", "%+v", report.ListFunctions())
	})
	c.attachDisk(c.Storage[0])
	c.waitForFullRedundancy(c.Storage...)
	c.requireAllFiles(c.Storage[1])
}

func TestRestoreOfTilesFailsOnlyIfAnAbsentTileIsUnreadable(t *testing.T) {
	c := startSealedCluster(t, 1)
	counts, err := ledgerbackup.RestoreTiles(t.Context(), c.OperatorClient, t.TempDir())
	require.NoError(t, err)
	require.Zero(t, counts.MissingCount)

	c.deleteData("shards", c.Storage...)
	_, err = ledgerbackup.RestoreTiles(t.Context(), c.OperatorClient, t.TempDir())
	require.ErrorContains(t, err, "has no intact copy")
}

func TestRunningNodeChecksItsShardsAgainUnderANewPoolID(t *testing.T) {
	c := startCluster(t, 3)
	backupPath := c.SaveBackup()
	c.publishBatches(c.Storage[0], 3)
	c.waitForFullRedundancy(c.Storage...)
	c.StopValidators()
	c.EraseCoordinators()
	// The first node keeps its shards and its catalog, whose revision exceeds that of the new pool.
	c.Storage[0].Options.DiskCapacity = 1 // It misses each later shard.
	c.deleteData("archive", c.Storage[0])
	c.deleteData("", c.Storage[1:]...)
	c.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
	c.RejoinMembers()
	c.StartValidators(c.Sites, nil)
	c.waitForFullRedundancy(c.Storage[1:]...)

	c.publishBatches(c.Storage[1], 1)
	c.WaitUntil(func(t *assert.CollectT) { require.EqualValues(t, 1, c.getStatus(t, c.Storage[0]).MissingShardCount) })
}

func TestBackupSavesTheTilesBehindLostOnes(t *testing.T) {
	c := startSealedCluster(t, 3)
	c.stopSealing()
	c.deleteData("shards", c.Storage...)
	lostTiles := c.listTiles()
	require.GreaterOrEqual(t, len(lostTiles), 4)
	c.startSealing()
	c.publishAndSeal()
	allTiles := c.listTiles()

	directory := t.TempDir()
	counts, err := ledgerbackup.DownloadTiles(t.Context(), c.OperatorClient, directory)
	require.ErrorContains(t, err, "tiles are unreadable")
	require.Positive(t, counts.CopiedCount)
	require.Equal(t, counts.TotalCount, counts.CopiedCount+counts.MissingCount)
	require.FileExists(t, filepath.Join(directory, allTiles[len(allTiles)-1].Digest.String()))
}

func TestTileWithTheLeafOfALargeModelIsStored(t *testing.T) {
	c := startSealedCluster(t, 3)
	leader := c.OpenClient(c.Coordinators[0].Name)
	leaf := make([]byte, protocol.MaxCommandSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(leaf)
	file := (&tile.Tile{Kind: protocol.TileLeaves, End: 1, Records: []tile.Record{{Value: leaf}}}).Encode()
	layout, err := rpc.Call(t.Context(), leader, c.Storage[0].Address, protocol.StoreTile, file)
	require.NoError(t, err)
	require.Equal(t, digest.Sum(file), layout.FileDigest)
}

func TestShardsOfAReplacedLedgerStayAsLongAsItsLog(t *testing.T) {
	c := startSealedCluster(t, 1)
	node := c.Storage[0]
	attempt := c.findLayout(c.releases[0]).Attempt
	require.NotZero(t, attempt)
	node.Stop()
	returnDisk := c.SaveDisk(node.Name)
	c.SealPolicy = tiles.DefaultSealPolicy
	c.eraseLedger("")
	c.restoreAsNewPool(restore.Options{BackupPath: c.oldBackupPath})
	// The node's first disk returns, with batches that the new pool lacks.
	node.Stop()
	returnDisk()
	node.Restart()
	c.WaitUntil(func(t *assert.CollectT) { require.DirExists(t, filepath.Join(node.DataDirectory, "discarded")) })
	node.Restart()
	c.WaitUntil(func(t *assert.CollectT) { require.Positive(t, c.getStatus(t, node).ScrubPassCount) })
	c.waitForBackgroundPasses()
	require.Zero(t, c.getStatus(t, node).CollectedShardCount)
	_, err := c.downloadShard(node, attempt)
	require.NoError(t, err)

	c.deleteData("discarded", node)
	c.waitForDeletion(node, attempt)
}
