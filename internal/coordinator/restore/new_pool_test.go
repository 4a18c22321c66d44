package restore_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// openStolenCopy returns a client with the named member's present key.
func (e *exchange) openStolenCopy(name string) *rpc.Client {
	require.NoError(e.t, os.CopyFS(e.GetProfileDirectory("stolen-"+name), os.DirFS(e.GetProfileDirectory(name))))
	return e.OpenClient("stolen-" + name)
}

func TestLossOfEveryDiskNeedsANewPoolThatAdmitsNoEarlierKey(t *testing.T) {
	e := startExchange(t, 3, 3)
	openInvitation := e.InviteMember("invited", protocol.RoleOperator)
	_, err := e.Registrar.RegisterRelease(
		t.Context(),
		ledgertest.NewManifest(e.Sites[3].Name, testSchema.Name, "pending"),
	)
	require.NoError(t, err)
	options := restore.Options{BackupPath: e.SaveBackup()}
	h := e.makeHistory()
	stolenOperator, stolenSite := e.openStolenCopy(e.Operator), e.openStolenCopy(e.Sites[0].Name)
	e.EraseCoordinators()
	e.restartEmpty(0, 1, 2)

	_, err = e.TryRestore(forceQuorum)
	require.ErrorContains(t, err, "no node that answers holds a ledger")
	_, err = e.TryRestore(options)
	require.ErrorContains(t, err, "--allow-new-pool-id")
	report := e.RestoreAsNewPool(options)
	require.Equal(t, "a backup", report.Source)
	require.Equal(t, []string{e.Sites[3].Name + "/pending"}, report.RejectedReleases)
	require.Equal(t, report.NewPoolKey, e.OperatorClient.Identity.PoolKey)
	require.Greater(t, e.GetDirectory().Revision, h.directory.Revision)
	e.RestartCoordinator(1)
	e.RestartCoordinator(2)
	e.waitForVoters()

	e.requireRefusal(stolenOperator, stolenSite, e.Reader, e.Auditor, h.suspendedReader, h.revokedReader)
	err = enrollment.JoinAlliance(t.Context(), e.GetProfileDirectory("invited"), openInvitation, nil)
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
	pool := coordinatortest.Call(t, e.OperatorClient, protocol.VerifyPool, protocol.VerifyPoolRequest{})
	require.Len(t, pool.UnconfirmedSites, len(e.Sites))
	require.Len(t, pool.RevokedMembers, len(e.Sites)+2)
	request := protocol.VerifyPoolRequest{Checkpoints: []string{h.checkpoint}}
	_, err = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.VerifyPool, request)
	require.ErrorContains(t, err, "earlier pool ID")

	// The ledger has lost this member, which joins again in its own directory.
	lostMember := e.RedeemInvitation(e.InviteMember("late", protocol.RoleSite))
	require.Equal(t, report.NewPoolKey, lostMember.Identity.PoolKey)
	e.RejoinMembers()
	e.requireRefusal(stolenOperator, stolenSite)
	e.StartValidators(e.Sites, nil)
	require.Equal(t, report.Version+1, e.PublishRelease(e.Sites[0], "after").Version)
	_, err = poollog.OpenCheckpoint(e.getLatestCheckpoint(), e.Reader.Identity.PoolVerifier)
	require.NoError(t, err)
	_, err = poollog.OpenCheckpoint(e.getLatestCheckpoint(), stolenSite.Identity.PoolVerifier)
	require.ErrorContains(t, err, "new pool ID")
	_, releases := e.VerifyTrail()
	require.Equal(t, protocol.StateRejected, releases["pending"].Verdict.State)
}

func TestNewPoolStartsFromTheNewestLogAndRemovesSilentNodes(t *testing.T) {
	e := startExchange(t, 1, 3)
	backupPath, h := e.SaveBackup(), e.makeHistory()
	e.waitUntilCaughtUp(e.StorageNodes...)
	e.Storage[0].Stop()
	e.JoinMember("lost", protocol.RoleReader)
	e.waitUntilCaughtUp(e.StorageNodes[2])
	e.EraseCoordinators()
	e.Storage[2].Stop()
	e.restartEmpty(1)
	e.Storage[0].Restart()

	report := e.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
	require.Equal(t, "the archive of storage-1", report.Source)
	require.Equal(t, h.version+1, report.Version)
	require.Equal(t, e.StorageNodes[:2], e.GetDirectory().GetTargetNodes())

	// This node knows of an acknowledged command that the new pool lacks. It keeps its copy, and stops nothing.
	e.Storage[2].Restart()
	e.waitUntilCaughtUp(e.StorageNodes[2])
	discarded, err := os.ReadDir(filepath.Join(e.GetDataDirectory("storage-3"), "discarded"))
	require.NoError(t, err)
	require.NotEmpty(t, discarded)
	e.JoinMember("later", protocol.RoleReader)
}

func TestCatalogsFollowTheNewPool(t *testing.T) {
	e := startWithConfig(t, coordinatortest.Config{
		CoordinatorCount: 1, StorageCount: 3, StorageMode: coordinatortest.FullStorage,
	})
	getLeaves := func(t require.TestingT, node protocol.Node, version int64) []string {
		page, err := rpc.CallNode(
			e.t.Context(),
			e.Auditor,
			node,
			protocol.GetPage,
			protocol.PageRequest{Version: version},
		)
		require.NoError(t, err)
		return page.Leaves
	}
	requireLeaves := func(version int64) {
		expected := getLeaves(t, e.Coordinators[0], version)
		for _, node := range e.StorageNodes {
			e.WaitUntil(func(t *assert.CollectT) { require.Equal(t, expected, getLeaves(t, node, version)) })
		}
	}
	stopValidators := e.StartValidators(e.Sites, nil)
	kept := e.PublishUpload(e.Storage[0], e.NewUpload(e.Sites[0]))
	backupPath := e.SaveBackup()
	for range 3 {
		e.PublishUpload(e.Storage[0], e.NewUpload(e.Sites[1]))
	}
	requireLeaves(kept.Version + 3)
	stopValidators()
	e.StopAll()
	e.EraseCoordinators()
	// The restore must not see the catalogs, or it would keep their versions.
	savedDirectory := t.TempDir()
	for _, node := range e.Storage {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "archive")))
		savedPath := filepath.Join(savedDirectory, node.Name)
		require.NoError(t, os.Rename(filepath.Join(node.DataDirectory, "catalog"), savedPath))
		node.Restart()
	}

	e.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
	for _, node := range e.Storage {
		node.Stop()
		catalogPath := filepath.Join(node.DataDirectory, "catalog")
		require.NoError(t, os.RemoveAll(catalogPath))
		require.NoError(t, os.Rename(filepath.Join(savedDirectory, node.Name), catalogPath))
		node.Restart()
	}
	e.RejoinMembers()
	e.StartValidators(e.Sites, nil)
	release := e.PublishUpload(e.Storage[1], e.NewUpload(e.Sites[2]))
	require.Equal(t, kept.Version+2, release.Version)
	requireLeaves(release.Version)
	e.WaitUntil(func(t *assert.CollectT) {
		path := rpc.ExpandPath(protocol.FileRoute, kept.FileDigest)
		response, err := e.Auditor.Send(e.t.Context(), "GET", e.StorageNodes[2].Address, path, nil, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	})
}

// No node can notice a rollback of every disk.
func TestCheckpointOrBackupProvesARollbackOfBothTiers(t *testing.T) {
	e := startExchange(t, 1, 1)
	e.StopAll()
	rollBacks := []func(){e.SaveDisk("coordinator-1"), e.SaveDisk("storage-1")}
	e.RestartCoordinator(0)
	e.Storage[0].Restart()
	h := e.makeHistory()
	backupPath := e.SaveBackup()
	e.StopAll()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	e.RestartCoordinator(0)
	e.Storage[0].Restart()
	request := protocol.VerifyPoolRequest{Checkpoints: []string{h.checkpoint}}
	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.VerifyPool, request)
	require.ErrorContains(t, err, "--allow-new-pool-id")
	// The fork now outranks the backup, whichever epoch each has drawn.
	e.StopAll()
	e.RestartCoordinator(0)
	e.Storage[0].Restart()
	e.GetDirectory()
	_, err = e.TryRestore(restore.Options{BackupPath: backupPath})
	require.ErrorContains(t, err, "holds another history than the backup")

	forged := strings.Replace(h.checkpoint, "\n", "\n1", 1)
	_, err = e.TryRestore(restore.Options{Checkpoints: []string{forged}, AllowsNewPoolID: true})
	require.ErrorContains(t, err, "may be forged")
	report := e.RestoreAsNewPool(restore.Options{Checkpoints: request.Checkpoints})
	require.Contains(t, report.Reason, "a member holds a checkpoint")
}

func TestNewPoolIDIsUsedOnlyIfNeeded(t *testing.T) {
	e := startExchange(t, 1, 1)
	options := restore.Options{
		BackupPath: e.SaveBackup(), AllowsNewPoolID: true, OperatorName: "nobody",
		InvitationPath: filepath.Join(t.TempDir(), "invitation"),
	}
	h := e.makeHistory()
	e.EraseCoordinators()
	require.Empty(t, e.Restore(options).NewPoolKey)
	require.NoFileExists(t, options.InvitationPath)
	e.requireHistory(h)

	e.EraseCoordinators()
	e.restartEmpty(0)
	_, err := e.TryRestore(options)
	require.ErrorContains(t, err, `no operator "nobody"`)
	options.OperatorName = pki.OperatorName
	first := e.Restore(options)
	e.waitUntilRecovered(e.StorageNodes[0])

	// The operator has lost that invitation.
	second := e.RestoreAsNewPool(restore.Options{})
	require.NotEqual(t, first.NewPoolKey, second.NewPoolKey)
	e.JoinMember("later", protocol.RoleReader)
}

func TestNewPoolKeepsTheBatchesThatOnlyCatalogsHold(t *testing.T) {
	e := startWithConfig(t, coordinatortest.Config{
		CoordinatorCount: 1, StorageCount: 1, StorageMode: coordinatortest.FullStorage,
	})
	node := e.Storage[0]
	stopValidators := e.StartValidators(e.Sites, nil)
	backupPath := e.SaveBackup()
	// The restore appends one entry itself, so the last of these lies beyond it.
	var last protocol.Release
	for range 3 {
		last = e.PublishUpload(node, e.NewUpload(e.Sites[0]))
	}
	e.WaitUntil(func(t *assert.CollectT) {
		request := protocol.PageRequest{Version: last.Version}
		_, err := rpc.CallNode(e.t.Context(), e.Auditor, e.StorageNodes[0], protocol.GetPage, request)
		require.NoError(t, err)
	})
	stopValidators()
	e.StopAll()
	e.EraseCoordinators()
	require.NoError(t, os.RemoveAll(filepath.Join(e.GetDataDirectory(node.Name), "archive")))
	node.Restart()

	report := e.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
	require.Contains(t, report.Reason, "has versions that the log lacks")
	require.Greater(t, report.Version, last.Version, "the restored log lacks accepted batches")
}
