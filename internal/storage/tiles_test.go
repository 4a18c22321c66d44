package storage_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/tile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// sealedCluster has accepted releases whose records of every kind are in tiles.
type sealedCluster struct {
	*testCluster
	uploads  []*coordinatortest.Upload
	releases []protocol.Release
	// oldBackup predates every release and every seal.
	oldBackup bytes.Buffer
}

func startSealedCluster(t *testing.T, nodeCount int) *sealedCluster {
	c := &sealedCluster{testCluster: startCluster(t, nodeCount)}
	require.NoError(t, coordinator.DownloadBackup(t.Context(), c.OperatorClient, &c.oldBackup))
	c.SealPolicy = coordinator.SealPolicy{MinRecordCount: 4, Delay: 50 * time.Millisecond}
	c.RestartCoordinator(0)
	c.publishAndSeal()
	return c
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
	descriptors, err := coordinator.ListAllTiles(c.t.Context(), c.OperatorClient)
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

// restoreLedger also deletes the named parts of every storage node's data directory.
func (c *sealedCluster) restoreLedger(backup io.Reader, lostParts ...string) {
	c.StopCoordinator(0)
	for _, part := range lostParts {
		c.deleteData(part, c.Storage...)
	}
	directory := c.GetProfileDirectory(c.Coordinators[0].Name)
	require.NoError(c.t, os.RemoveAll(filepath.Join(directory, pki.DataDirectory)))
	require.NoError(c.t, coordinator.RestoreLedger(c.t.Context(), directory, backup))
	c.RestartCoordinator(0)
	// Empty disks do not show which versions were signed.
	needsNewPoolID := slices.Contains(lostParts, "")
	for hasMore := true; hasMore; {
		request := protocol.CatchUpRequest{AllowsNewPoolID: needsNewPoolID}
		hasMore = coordinatortest.Call(c.t, c.OperatorClient, protocol.CatchUp, request).HasMore
	}
	request := protocol.ResumeRequest{AllowsNewPoolID: needsNewPoolID}
	poolKey := coordinatortest.Call(c.t, c.OperatorClient, protocol.Resume, request).NewPoolKey
	require.Equal(c.t, needsNewPoolID, poolKey != "")
	if needsNewPoolID {
		verifier, err := pki.NewPoolVerifier(poolKey)
		require.NoError(c.t, err)
		c.Auditor.Identity.PoolVerifier = verifier
	}
	for _, site := range c.Sites {
		account := coordinatortest.Call(c.t, site.Client, protocol.GetAccount, protocol.Empty{})
		coordinatortest.Call(
			c.t,
			site.Client,
			protocol.ConfirmCharges,
			protocol.ChargeConfirmation{RestoreID: account.RestoreID},
		)
	}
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
	var newBackup bytes.Buffer
	require.NoError(t, coordinator.DownloadBackup(t.Context(), c.OperatorClient, &newBackup))
	for _, backup := range []io.Reader{&c.oldBackup, &newBackup, nil} {
		c.waitForArchives()
		c.restoreLedger(backup)
		c.publishAndSeal()
		c.requireHistory()
	}
	c.requireAllFiles(c.Storage[0])
}

func TestBackupAloneRestoresSealedHistory(t *testing.T) {
	c := startSealedCluster(t, 3)
	var backup bytes.Buffer
	require.NoError(t, coordinator.DownloadBackup(t.Context(), c.OperatorClient, &backup))
	directory := filepath.Join(t.TempDir(), "tiles")
	_, err := coordinator.DownloadTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)

	c.restoreLedger(&backup, "")
	counts, err := coordinator.RestoreTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	require.Positive(t, counts.CopiedCount)
	c.requireHistory()
	c.requireCatalog(c.Storage[0])
	c.publishAndSeal()
}

// Only the catalogs then know the layouts that replaced the sealed ones of the backup.
func TestRestoreWithoutArchivesFollowsReplacedLayouts(t *testing.T) {
	c := startSealedCluster(t, 3)
	c.Storage[2].Stop()
	c.publishAndSeal()
	var backup bytes.Buffer
	require.NoError(t, coordinator.DownloadBackup(t.Context(), c.OperatorClient, &backup))
	c.Storage[2].Restart()
	c.waitForFullRedundancy(c.Storage...)

	c.restoreLedger(&backup, "archive")
	c.requireHistory()
	c.deleteData("catalog", c.Storage...)
	c.waitForFullRedundancy(c.Storage...)
	c.requireAllFiles(c.Storage[0])
}

// waitForArchives returns once the first node has archived every committed command.
func (c *sealedCluster) waitForArchives() {
	leader := c.OpenClient(c.Coordinators[0].Name)
	node := c.OpenClient(c.Storage[0].Name)
	c.WaitUntil(func(t *assert.CollectT) {
		end, err := rpc.Call(c.t.Context(), leader, c.Storage[0].Address, protocol.GetArchivePosition, protocol.Empty{})
		require.NoError(t, err)
		response, err := rpc.CallLeader(
			c.t.Context(),
			node,
			protocol.PollArchive,
			protocol.ArchiveRequest{Archive: end},
		)
		require.NoError(t, err)
		require.True(t, !response.NeedsSnapshot && response.Frame == nil)
	})
}

func TestBackupReplacesACorruptTile(t *testing.T) {
	c := startSealedCluster(t, 1)
	directory := t.TempDir()
	_, err := coordinator.DownloadTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	path := filepath.Join(directory, entries[0].Name())
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, make([]byte, len(expected)), 0o600))

	_, err = coordinator.DownloadTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestBackupCopiesOnlyNewTilesAndRestoresLostOnes(t *testing.T) {
	c := startSealedCluster(t, 1)
	directory := filepath.Join(t.TempDir(), "tiles")
	first, err := coordinator.DownloadTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	require.Equal(t, first.TotalCount, first.CopiedCount)
	c.publishAndSeal()
	c.SealPolicy = coordinator.DefaultSealPolicy
	c.RestartCoordinator(0)
	second, err := coordinator.DownloadTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	require.Positive(t, second.CopiedCount)
	require.Equal(t, second.TotalCount-first.TotalCount, second.CopiedCount)

	counts, err := coordinator.RestoreTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	require.Equal(t, coordinator.TileCounts{TotalCount: second.TotalCount}, counts)
	c.deleteData("", c.Storage...)
	counts, err = coordinator.RestoreTiles(t.Context(), c.OperatorClient, directory)
	require.NoError(t, err)
	require.Equal(t, second.TotalCount, counts.CopiedCount)
	c.requireHistory()
	c.requireCatalog(c.Storage[0])
}

func TestLostTilesAreReportedAndBlockNoRecallOrAbandonment(t *testing.T) {
	c := startSealedCluster(t, 5)
	c.waitForFullRedundancy(c.Storage...)
	remaining := c.Storage[:4]
	removed := c.Storage[4]
	removed.Stop()
	c.StopCoordinator(0)
	c.deleteData("", remaining[1:]...)
	c.RestartCoordinator(0)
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
