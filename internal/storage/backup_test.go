package storage_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/admin/poolbackup"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/filerecord"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// backupLocation is a directory that refuses the objects whose names start with refusedPrefix, unless that is empty.
type backupLocation struct {
	objectstore.Store
	directory, refusedPrefix string
}

var errRefusedObject = errors.New("the test refuses this object")

func newBackupLocation(t *testing.T) *backupLocation {
	directory := t.TempDir()
	store, err := objectstore.Open(directory, objectstore.S3Options{})
	require.NoError(t, err)
	return &backupLocation{Store: store, directory: directory}
}

func (l *backupLocation) PutObject(ctx context.Context, name string, content *io.SectionReader) error {
	if l.refusedPrefix != "" && strings.HasPrefix(name, l.refusedPrefix) {
		return errRefusedObject
	}
	return l.Store.PutObject(ctx, name, content)
}

func (l *backupLocation) listPaths(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(l.directory, directory, "*"))
	require.NoError(t, err)
	return paths
}

func (c *testCluster) tryBackup(location *backupLocation) (*poolbackup.Report, error) {
	return poolbackup.Create(c.t.Context(), c.OperatorClient, location, poolbackup.CreateOptions{
		DownloadLedger:   func(path string) error { return os.Rename(c.SaveBackup(), path) },
		ScratchDirectory: c.t.TempDir(), KeptCount: 2,
	})
}

// createBackup also verifies it.
func (c *testCluster) createBackup(location *backupLocation) *poolbackup.Report {
	c.t.Helper()
	report, err := c.tryBackup(location)
	require.NoError(c.t, err)
	require.Empty(c.t, c.verifyBackup(location).Problems)
	return report
}

func (c *testCluster) verifyBackup(location *backupLocation) *poolbackup.Report {
	report, err := poolbackup.Verify(c.t.Context(), location, c.Reader.Identity.PoolVerifier, c.t.TempDir(), nil)
	require.NoError(c.t, err)
	return report
}

func (c *testCluster) restoreFiles(location *backupLocation) *poolbackup.Report {
	c.t.Helper()
	report, err := poolbackup.RestoreFiles(c.t.Context(), c.OperatorClient, location, nil)
	require.NoError(c.t, err)
	return report
}

func TestPoolBackupAloneRestoresEveryFile(t *testing.T) {
	c, location := startSealedCluster(t, 5), newBackupLocation(t)
	c.createBackup(location)
	c.publishAndSeal()
	c.StopValidators()
	sendPending := func(site *coordinatortest.Site) {
		release, err := c.NewUpload(site).Send(t.Context(), c.Storage[0].Address)
		require.NoError(t, err)
		require.Equal(t, protocol.StatePending, release.State)
		c.acknowledged = append(c.acknowledged, release.FileDigest)
	}
	// The recall rejects the first of these, and covers the site's accepted batches.
	sendPending(c.Sites[0])
	c.recallSite(c.Sites[0])
	sendPending(c.Sites[1])
	c.createBackup(location)

	c.restoreFromBackupAlone(location)
	report := c.restoreFiles(location)
	require.Empty(t, report.Problems)
	require.GreaterOrEqual(t, report.CopiedFileCount, int64(len(c.acknowledged)))
	// A check from before the restore may still abandon a recalled batch, until a node finds that it has returned.
	c.waitForBackgroundPasses()
	leader := c.OpenClient(c.Coordinators[0].Name)
	c.WaitUntil(func(t *assert.CollectT) {
		require.True(t, c.getStatus(t, c.Storage[0]).IsFullyRedundant)
		require.False(t, slices.ContainsFunc(c.listCatalogLayouts(t, leader), isAbandoned))
	})
	require.Zero(t, c.restoreFiles(location).CopiedFileCount)
	c.requireAllFiles(c.Storage[4])
	c.waitForFullRedundancy(c.Storage...)
	c.requireHistory()
	c.requireCatalog(c.Storage[0])

	// The new pool continues in the same location, without another copy of its batches.
	poolPacks := location.listPaths(t, "packs/pool")
	c.createBackup(location)
	require.Equal(t, poolPacks, location.listPaths(t, "packs/pool"))
	c.StartValidators(c.Sites, nil)
	require.Equal(t, protocol.StateAccepted, c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[1])).State)
}

func TestPoolBackupCopiesEachFileOnce(t *testing.T) {
	c, location := startSealedCluster(t, 3), newBackupLocation(t)
	c.stopSealing()
	first := c.createBackup(location)
	require.Equal(t, int64(len(c.acknowledged)+len(c.listTiles())), first.CopiedFileCount)

	c.publishBatches(c.Storage[0], 3)
	for _, location.refusedPrefix = range []string{"packs/", "ledgers/", "manifests/"} {
		_, err := c.tryBackup(location)
		require.ErrorIs(t, err, errRefusedObject)
		report := c.verifyBackup(location)
		require.Empty(t, report.Problems)
		require.Equal(t, first.ID, report.ID)
	}
	location.refusedPrefix = ""
	resumed := c.createBackup(location)
	require.Zero(t, resumed.CopiedFileCount)
	require.Equal(t, first.FileCount+3, resumed.FileCount)

	// A migration replaces every layout.
	c.changeNodes(protocol.StorageChange{Remove: []string{c.Storage[2].Name}})
	c.publishBatches(c.Storage[0], 2)
	require.Equal(t, int64(2), c.createBackup(location).CopiedFileCount)
	require.Zero(t, c.createBackup(location).CopiedFileCount)
	require.Len(t, location.listPaths(t, "manifests"), 2)
	require.Len(t, location.listPaths(t, "ledgers"), 2)
}

func flipByte(t *testing.T, path string, offsetFromEnd int) (undo func()) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	flip := func() {
		content[len(content)-offsetFromEnd] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	flip()
	return flip
}

func TestPoolBackupNamesItsDamage(t *testing.T) {
	c, location := startSealedCluster(t, 1), newBackupLocation(t)
	c.stopSealing()
	c.createBackup(location)
	last := c.publishBatches(c.Storage[0], 1)
	c.createBackup(location)
	requireProblem := func(report *poolbackup.Report, parts ...string) {
		t.Helper()
		for _, part := range parts {
			require.Contains(t, strings.Join(report.Problems, "\n"), part)
		}
	}
	for directory, expected := range map[string]string{"ledgers": "ledgers/", "packs/tiles-leaves": "tile of the leaves"} {
		paths := location.listPaths(t, directory)
		undo := flipByte(t, paths[len(paths)-1], 1)
		requireProblem(c.verifyBackup(location), expected)
		undo()
	}
	undo := flipByte(t, location.listPaths(t, "manifests")[1], 100)
	_, err := poolbackup.Verify(t.Context(), location, c.Reader.Identity.PoolVerifier, t.TempDir(), nil)
	require.ErrorContains(t, err, "is corrupt")
	undo()

	packPath := location.listPaths(t, "packs/pool")[1]
	require.NoError(t, os.Remove(packPath))
	requireProblem(c.verifyBackup(location), last.ReleaseID, "is missing")
	require.Equal(t, int64(1), c.createBackup(location).CopiedFileCount)

	flipByte(t, packPath, 1)
	requireProblem(c.verifyBackup(location), last.ReleaseID, last.FileDigest.String(), "is corrupt")
	c.deleteData("shards", c.Storage...)
	report := c.restoreFiles(location)
	requireProblem(report, last.FileDigest.String(), "is corrupt")
	require.Len(t, report.Problems, 1)
	c.acknowledged = c.acknowledged[:len(c.acknowledged)-1]
	c.requireAllFiles(c.Storage...)
}

func TestPoolBackupRefusesAnotherAlliance(t *testing.T) {
	c, location := startCluster(t, 1), newBackupLocation(t)
	c.publishBatches(c.Storage[0], 1)
	c.createBackup(location)
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 1, StorageMode: coordinatortest.FullStorage}
	other := &testCluster{Exchange: coordinatortest.StartExchange(t, config, testSchema, 6), t: t}
	require.Contains(t, other.restoreFiles(location).Problems[0], "the ledger has no file")
	other.publishBatches(other.Storage[0], 2)
	_, err := other.tryBackup(location)
	require.ErrorContains(t, err, "does not extend")
	_, err = poolbackup.Verify(t.Context(), location, other.Reader.Identity.PoolVerifier, t.TempDir(), nil)
	require.ErrorContains(t, err, "not signed")
}

// The ledger survives, and the files that it has abandoned meanwhile need new layouts on other nodes.
func TestPoolBackupRestoresAbandonedFiles(t *testing.T) {
	c, location := startCluster(t, 3), newBackupLocation(t)
	c.publishBatches(c.Storage[0], 3)
	c.createBackup(location)
	savedCount := len(c.acknowledged)
	newer := c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[0]))
	c.deleteData("shards", c.Storage...)
	c.abandonFiles(c.Storage[0], savedCount+1)
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	report := c.restoreFiles(location)
	require.Empty(t, report.Problems)
	require.Equal(t, int64(savedCount), report.CopiedFileCount)
	c.acknowledged = c.acknowledged[:savedCount]
	c.requireAllFiles(c.Storage[3])
	c.WaitUntil(func(t *assert.CollectT) {
		abandoned := slices.DeleteFunc(
			c.listLayouts(),
			func(layout protocol.Layout) bool { return !isAbandoned(layout) },
		)
		require.Len(t, abandoned, 1)
		require.Equal(t, newer.FileDigest, abandoned[0].FileDigest)
	})
	require.Equal(t, int64(1), c.createBackup(location).AbandonedFileCount)
}

// restoreFromBackupAlone follows the loss of every disk.
func (c *sealedCluster) restoreFromBackupAlone(location *backupLocation) {
	c.eraseLedger("")
	var ledger bytes.Buffer
	missingNames, err := poolbackup.DownloadLedger(c.t.Context(), location, &ledger)
	require.NoError(c.t, err)
	require.Empty(c.t, missingNames)
	options := restore.Options{BackupPath: filepath.Join(c.t.TempDir(), "ledger"), AllowsMissingTiles: true}
	require.NoError(c.t, os.WriteFile(options.BackupPath, ledger.Bytes(), 0o600))
	c.restoreAsNewPool(options)
}

// listCatalogLayouts asks the first storage node. Unlike listLayouts, it is not limited to a few tiles.
func (c *testCluster) listCatalogLayouts(t require.TestingT, caller *rpc.Client) []protocol.Layout {
	request := protocol.CatalogRequest{Lineage: c.GetDirectory().PoolOrigin.GetLineage()}
	catalog, err := rpc.Call(c.t.Context(), caller, c.Storage[0].Address, protocol.GetCatalogChanges, request)
	require.NoError(t, err)
	return catalog.Layouts
}

func (c *testCluster) abandonEveryLostFile() {
	leader := c.OpenClient(c.Coordinators[0].Name)
	c.WaitUntil(func(t *assert.CollectT) {
		require.NoError(t, operator.AbandonLostFiles(c.t.Context(), c.OperatorClient, func(protocol.LostFile) {}))
		address := c.Storage[0].Address
		var keptFiles []digest.Digest
		for _, layout := range slices.DeleteFunc(c.listCatalogLayouts(t, leader), isAbandoned) {
			keptFiles = append(keptFiles, layout.FileDigest)
		}
		unreadable, err := rpc.Call(c.t.Context(), c.OperatorClient, address, protocol.ListUnreadableFiles, keptFiles)
		require.NoError(t, err)
		require.Empty(t, unreadable.Lost)
	})
}

// Most disks are lost with tiles of every kind that are newer than the backup. The ledger and one catalog survive.
func TestPoolBackupContinuesAfterNewerTilesAreAbandoned(t *testing.T) {
	c, location := startSealedCluster(t, 5), newBackupLocation(t)
	c.createBackup(location)
	savedFiles := slices.Clone(c.acknowledged)
	c.publishAndSeal()
	c.stopSealing()
	c.waitForFullRedundancy(c.Storage...)
	c.deleteData("", c.Storage[1:]...)
	require.Empty(t, c.restoreFiles(location).Problems)
	c.acknowledged = savedFiles
	c.requireAllFiles(c.Storage...)

	c.abandonEveryLostFile()
	c.publishBatches(c.Storage[0], 1)
	c.WaitUntil(func(t *assert.CollectT) {
		_, err := c.tryBackup(location)
		require.NoError(t, err)
	})
	report := c.verifyBackup(location)
	require.Empty(t, report.Problems)
	require.Positive(t, report.AbandonedFileCount)

	c.restoreFromBackupAlone(location)
	require.Empty(t, c.restoreFiles(location).Problems)
	c.requireAllFiles(c.Storage[4])
	c.requireCatalog(c.Storage[4])
}

// The tile that replaces an abandoned one of the backup lacks the layouts that the abandonment replaced.
func TestPoolBackupFollowsAReplacedTile(t *testing.T) {
	c, location := startSealedCluster(t, 1), newBackupLocation(t)
	c.stopSealing()
	c.createBackup(location)
	packCount := len(location.listPaths(t, "packs/tiles-layouts"))
	c.deleteData("shards", c.Storage...)
	c.abandonEveryLostFile()
	c.WaitUntil(func(t *assert.CollectT) {
		_, err := c.tryBackup(location)
		require.NoError(t, err)
		require.Greater(t, len(location.listPaths(c.t, "packs/tiles-layouts")), packCount)
	})
	require.Empty(t, c.verifyBackup(location).Problems)
}

func TestNewestOfConcurrentPoolBackupsApplies(t *testing.T) {
	c, location := startCluster(t, 1), newBackupLocation(t)
	// Each backup overlooks the manifests of the others, as if all had started together.
	hiddenDirectory := t.TempDir()
	var newest *poolbackup.Report
	for range 8 {
		c.publishBatches(c.Storage[0], 1)
		newest = c.createBackup(location)
		require.NoError(t, os.Rename(location.listPaths(t, "manifests")[0], filepath.Join(hiddenDirectory, newest.ID)))
	}
	require.NoError(t, os.CopyFS(filepath.Join(location.directory, "manifests"), os.DirFS(hiddenDirectory)))
	require.Equal(t, newest.ID, c.verifyBackup(location).ID)
}

func TestBackupRoutesRefuseMalformedRequestsAndWrongFiles(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], 1)
	address, known, unknown := c.Storage[0].Address, c.acknowledged[0], digest.Digest{1}
	postBody := func(route protocol.Route, body []byte) ([]byte, error) {
		response, err := c.OperatorClient.Send(
			t.Context(), http.MethodPost, address, route.Path, nil, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		defer func() { require.NoError(t, response.Body.Close()) }()
		return io.ReadAll(response.Body)
	}
	encodeRecord := func(fileDigest digest.Digest) []byte {
		record := filerecord.New(filerecord.KindPlain, fileDigest, 5, []byte("wrong"))
		return append(record.AppendTo(nil), record.Content...)
	}

	_, err := postBody(protocol.ExportFilesRoute, known[1:])
	require.Equal(t, protocol.CodeInvalid, protocol.GetCode(err))
	_, err = postBody(protocol.ExportFilesRoute, unknown[:])
	require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err))
	record := encodeRecord(known)
	for _, size := range []int{3, len(record) - 1} {
		_, err = postBody(protocol.ImportFilesRoute, record[:size])
		require.Error(t, err, size)
	}
	body, err := postBody(protocol.ImportFilesRoute, append(encodeRecord(unknown), record...))
	require.NoError(t, err)
	var failures []protocol.FileFailure
	require.NoError(t, codec.Unmarshal(body, &failures))
	require.Len(t, failures, 2)

	tooMany := make([]digest.Digest, protocol.MaxBackupFileCount+1)
	_, err = rpc.Call(t.Context(), c.OperatorClient, address, protocol.ListUnreadableFiles, tooMany)
	require.Equal(t, protocol.CodeInvalid, protocol.GetCode(err))
	files, err := rpc.Call(
		t.Context(), c.OperatorClient, address, protocol.ListUnreadableFiles, []digest.Digest{known, unknown})
	require.NoError(t, err)
	require.Equal(t, protocol.UnreadableFiles{Unknown: []digest.Digest{unknown}}, files)
	c.createBackup(newBackupLocation(t)) // The stored file is still intact.
}
