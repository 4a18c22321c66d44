package compatibility

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/admin/poolbackup"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (a *alliance) removePaths(patterns ...string) {
	for _, pattern := range patterns {
		for _, path := range a.listPaths(pattern) {
			require.NoError(a.t, os.RemoveAll(path))
		}
	}
}

func (a *alliance) redeemInvitation(name, path string) {
	invitation, err := pki.LoadInvitation(path)
	require.NoError(a.t, err)
	require.NoError(a.t, enrollment.JoinAlliance(a.ctx, a.getPath(name), invitation, nil))
}

// requireSamePool checks that only a withdrawal or a refitted model follows the stored version.
func (a *alliance) requireSamePool(expected poolContent) {
	require.Equal(a.t, expected, a.readPool(expected.Version))
	client := a.openClient(pki.OperatorName)
	pool := coordinatortest.Call(a.t, client, protocol.VerifyPool, protocol.VerifyPoolRequest{})
	require.Empty(a.t, pool.UnconfirmedSites)
	for index := expected.Version; index < pool.Version; index++ {
		page := coordinatortest.Call(
			a.t,
			client,
			protocol.GetPage,
			protocol.PageRequest{Version: index + 1, Start: index},
		)
		require.Contains(a.t, page.Leaves[0], `"kind":"model"`)
	}
}

func TestStoredArchivesRestoreThePoolUnderItsID(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		if len(a.listPaths("*/data/archive")) == 0 {
			t.Skip("this release kept no archives")
		}
		// The storage nodes must rebuild these from the restored ledger and from their segments.
		a.removePaths(coordinatorName+"/data", "*/data/catalog", "*/data/shards/index")
		a.startStorageNodes(storageNames)
		options := restore.Options{BackupPath: a.getPath(backupFile), AllowsMissingTiles: true}
		_, err := coordinator.RestoreLedger(a.ctx, a.getPath(coordinatorName), options)
		require.NoError(t, err)
		a.startNodes(nil)
		a.requireSamePool(expected.Pool)
	})
}

func TestStoredBackupAloneRestoresThePoolUnderANewID(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		a.removePaths(coordinatorName+"/data", "*/data/archive", "*/data/catalog", "*/data/shards/index")
		a.restoreAsNewPool(a.getPath(backupFile))
		a.reinviteReader()
		require.Equal(t, expected.Pool, a.readPool(expected.Pool.Version))
	})
}

func TestStoredPoolBackupVerifiesAndFillsEmptyNodes(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		if expected.Details == nil {
			t.Skip("this release wrote no pool backups")
		}
		a.removePaths(coordinatorName+"/data", "storage-*/data")
		store := a.openPoolBackup()
		verifier := a.openClient(pki.OperatorName).Identity.PoolVerifier
		report, err := poolbackup.Verify(a.ctx, store, verifier, t.TempDir(), nil)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		require.Equal(t, expected.Pool.Version, report.Version)

		ledgerPath := filepath.Join(t.TempDir(), backupFile)
		require.NoError(t, durable.WriteStream(ledgerPath, func(output io.Writer) error {
			missingNames, err := poolbackup.DownloadLedger(a.ctx, store, output)
			require.Empty(t, missingNames)
			return err
		}))
		a.restoreAsNewPool(ledgerPath)
		report, err = poolbackup.RestoreFiles(a.ctx, a.openClient(pki.OperatorName), store, nil)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		a.reinviteReader()
		require.Equal(t, expected.Pool, a.readPool(expected.Pool.Version))
		require.Equal(t, expected.Details.ViewDigests, a.readViewDigests(expected.Pool.Version))
	})
}

func (a *alliance) openPoolBackup() objectstore.Store {
	store, err := objectstore.Open(a.getPath(poolBackupDirectory), objectstore.S3Options{})
	require.NoError(a.t, err)
	return store
}

// restoreAsNewPool starts every node, and gives only the operator a new key.
func (a *alliance) restoreAsNewPool(backupPath string) {
	a.startStorageNodes(storageNames)
	options := restore.Options{
		BackupPath: backupPath, AllowsMissingTiles: true,
		AllowsNewPoolID: true, InvitationPath: a.getPath("operator.invitation"), OperatorName: pki.OperatorName,
	}
	report, err := coordinator.RestoreLedger(a.ctx, a.getPath(coordinatorName), options)
	require.NoError(a.t, err)
	require.NotEmpty(a.t, report.NewPoolKey)
	a.startNodes(nil)
	a.redeemInvitation(pki.OperatorName, options.InvitationPath)
}

func (a *alliance) reinviteReader() {
	directory := a.t.TempDir()
	_, err := operator.InviteRevokedMembers(a.ctx, a.openClient(pki.OperatorName), directory, func() {})
	require.NoError(a.t, err)
	a.redeemInvitation(localcluster.ReaderName, filepath.Join(directory, localcluster.ReaderName+".invitation"))
}

// Data from before cluster version 4 names no alliance, so only its content can tell.
func TestDataOfAnotherAllianceIsNeitherAdoptedNorCopied(t *testing.T) {
	for _, hasLedger := range []bool{true, false} {
		for _, releases := range [][2]string{{"4", "5"}, {"5", "4"}} {
			t.Run("", func(t *testing.T) {
				t.Parallel()
				a, expected := openRelease(t, "testdata/release-"+releases[0]+".zip")
				foreign, _ := openRelease(t, "testdata/release-"+releases[1]+".zip")
				a.removePaths("storage-1/data/catalog", "storage-5/data/archive", "storage-5/data/catalog")
				for _, path := range []string{"storage-5/data/archive", "storage-5/data/catalog"} {
					require.NoError(t, os.CopyFS(a.getPath(path), os.DirFS(foreign.getPath(path))))
				}
				a.startStorageNodes(storageNames)
				if !hasLedger {
					a.removePaths(coordinatorName + "/data")
					report, err := coordinator.RestoreLedger(a.ctx, a.getPath(coordinatorName), restore.Options{})
					require.NoError(t, err)
					require.NotContains(t, report.Source, "storage-5")
				}
				a.startNodes(nil)
				coordinatortest.Call(
					t,
					a.openClient(pki.OperatorName),
					protocol.VerifyPool,
					protocol.VerifyPoolRequest{},
				)
				a.requireCatalog("storage-1", expected.Pool.Version)
				// Both pools have the same number of entries, so the leader sends the foreign catalog none.
				page := protocol.PageRequest{Version: expected.Pool.Version}
				firstLeaf := coordinatortest.Call(t, a.openClient(localcluster.ReaderName), protocol.GetPage, page).Leaves[0]
				peer, request := a.openClient("storage-1"), protocol.CatalogRequest{}
				require.Never(t, func() bool {
					changes, err := rpc.Call(a.ctx, peer, "storage-5.invalid:7400", protocol.GetCatalogChanges, request)
					return err == nil && len(changes.Leaves) > 0 && changes.Leaves[0] != firstLeaf
				}, time.Second, pollInterval)
			})
		}
	}
}

// requireCatalog checks that the named storage node serves the ledger's entries at version.
func (a *alliance) requireCatalog(name string, version int64) {
	client, request := a.openClient(localcluster.ReaderName), protocol.PageRequest{Version: version}
	expected := coordinatortest.Call(a.t, client, protocol.GetPage, request)
	a.waitUntil(func(t *assert.CollectT) {
		actual, err := rpc.Call(a.ctx, client, name+".invalid:7400", protocol.GetPage, request)
		require.NoError(t, err)
		require.Equal(t, expected.Leaves, actual.Leaves)
	})
}
