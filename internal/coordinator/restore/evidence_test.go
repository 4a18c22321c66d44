package restore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// tryNewPoolOn restores on the stopped coordinator at index, allows a new pool ID, and starts nothing.
func (e *exchange) tryNewPoolOn(index int, options restore.Options) (*restore.Report, error) {
	options.AllowsNewPoolID, options.OperatorName = true, e.Operator
	options.InvitationPath = filepath.Join(e.t.TempDir(), "invitation")
	return coordinator.RestoreLedger(e.t.Context(), e.GetProfileDirectory(e.Coordinators[index].Name), options)
}

func (e *exchange) makeUnusedRestore(index int, options restore.Options) *restore.Report {
	e.t.Helper()
	report, err := e.tryNewPoolOn(index, options)
	require.NoError(e.t, err)
	require.NotEmpty(e.t, report.NewPoolKey)
	return report
}

// waitForLineage returns once the coordinator at index follows a leader of lineage.
func (e *exchange) waitForLineage(index int, lineage uint64) {
	e.t.Helper()
	e.WaitUntil(func(t *assert.CollectT) {
		report := e.probeNode(t, e.Coordinators[index])
		require.True(t, report.IsRecovered && report.End.Lineage == lineage, "%+v", report)
	})
}

// startWithUnusedRestore returns an exchange after a power cut, during which the third coordinator was restored beside
// the first storage node. Only the storage nodes run.
func startWithUnusedRestore(t *testing.T) (*exchange, history) {
	e := startExchange(t, 3, 3)
	h := e.makeHistory()
	e.waitUntilCaughtUp(append(e.StorageNodes, e.Coordinators...)...)
	e.StopAll()
	e.Storage[0].Restart()
	e.makeUnusedRestore(2, restore.Options{})
	e.Storage[1].Restart()
	e.Storage[2].Restart()
	return e, h
}

func TestUnusedRestoreLapsesOnceTheEarlierHistoryServes(t *testing.T) {
	for _, start := range []string{"beside the running exchange", "first after a power cut"} {
		t.Run(start, func(t *testing.T) {
			e, h := startWithUnusedRestore(t)
			e.RestartCoordinator(0)
			e.RestartCoordinator(1)
			e.WaitUntil(func(t *assert.CollectT) {
				declaration := protocol.Declaration{Names: []string{e.Coordinators[2].Name}}
				require.NoError(t, e.declareLost(declaration))
			})
			e.requireHistory(h)
			e.waitUntilCaughtUp(e.StorageNodes...)
			if start == "first after a power cut" {
				e.stopCoordinators()
			}
			e.RestartCoordinator(2)
			e.WaitUntil(func(t *assert.CollectT) { require.Zero(t, e.probeNode(t, e.Coordinators[2]).End.Lineage) })
			if start == "first after a power cut" {
				e.RestartCoordinator(0)
				e.RestartCoordinator(1)
			}
			e.waitForLineage(2, 0)
			e.requireHistory(h)
			e.requireVerdict(h)
		})
	}
}

func TestSecondRestoreLapsesOnceTheFirstServes(t *testing.T) {
	e := startExchange(t, 3, 3)
	options := restore.Options{BackupPath: e.SaveBackup()}
	e.EraseCoordinators()
	e.restartEmpty(0, 1, 2)
	e.makeUnusedRestore(0, options)
	e.makeUnusedRestore(1, options)
	lineage := e.startFirstCoordinator()
	e.RestartCoordinator(1)
	e.waitForLineage(1, lineage)
}

// startFirstCoordinator returns the lineage of its log, once the storage nodes know that to be acknowledged.
func (e *exchange) startFirstCoordinator() (lineage uint64) {
	e.RestartCoordinator(0)
	e.WaitUntil(func(t *assert.CollectT) {
		lineage = e.probeNode(t, e.Coordinators[0]).End.Lineage
		for _, node := range e.StorageNodes {
			require.Equal(t, lineage, e.probeNode(t, node).Acknowledged.Lineage)
		}
	})
	return lineage
}

// The returning disk is from a later epoch than any that the restore has seen.
func TestOldDiskFollowsARestoreThatHasServed(t *testing.T) {
	e := startExchange(t, 3, 3)
	options := restore.Options{BackupPath: e.SaveBackup()}
	for range 3 {
		e.stopCoordinators()
		for index := range e.Coordinators {
			e.RestartCoordinator(index)
		}
		e.waitUntilCaughtUp(e.Coordinators...)
	}
	e.stopCoordinators()
	e.EraseDisk(e.Coordinators[0].Name)
	e.restartEmpty(0, 1, 2)
	e.RestoreAsNewPool(options)
	lineage := e.GetDirectory().PoolOrigin.Lineage
	for index := 1; index < 3; index++ {
		e.RestartCoordinator(index)
		e.waitForLineage(index, lineage)
	}
	e.JoinMember("later", protocol.RoleReader)
}

func TestRepeatedRestoreAdoptsTheNewestBackup(t *testing.T) {
	e := startExchange(t, 1, 1)
	older := restore.Options{BackupPath: e.SaveBackup()}
	h := e.makeHistory()
	newer := restore.Options{BackupPath: e.SaveBackup()}
	e.EraseCoordinators()
	e.restartEmpty(0)
	require.Less(t, e.makeUnusedRestore(0, older).Version, h.version)
	report := e.makeUnusedRestore(0, newer)
	require.Equal(t, "a backup", report.Source)
	require.Equal(t, h.version+1, report.Version)

	// The unused restore now holds the newest log.
	require.Greater(t, e.makeUnusedRestore(0, older).Version, h.version)
	require.Greater(t, e.RestoreAsNewPool(restore.Options{}).Version, h.version)
	e.requireRefusal(h.suspendedReader)
}

func TestRepeatedRestoreKeepsThePoolIDIfTheDisksHaveReturned(t *testing.T) {
	e, h := startWithUnusedRestore(t)
	report, err := e.tryNewPoolOn(2, forceQuorum)
	require.NoError(t, err)
	require.Empty(t, report.NewPoolKey)
	for index := range e.Coordinators {
		e.RestartCoordinator(index)
	}
	e.requireHistory(h)
}

func TestRestoreThatHasServedDoesNotIgnoreANewerBackup(t *testing.T) {
	e := startExchange(t, 1, 1)
	older := restore.Options{BackupPath: e.SaveBackup()}
	e.JoinMember("late", protocol.RoleReader)
	newer := restore.Options{BackupPath: e.SaveBackup()}
	e.EraseCoordinators()
	e.restartEmpty(0)
	e.RestoreAsNewPool(older)
	e.stopCoordinators()
	_, err := e.tryNewPoolOn(0, newer)
	require.ErrorContains(t, err, "holds another history than the backup")
	require.Empty(t, e.Restore(older).NewPoolKey)
}

func TestBackupThatIsNewerThanTheDisksNeedsANewPool(t *testing.T) {
	for _, coordinatorDisk := range []string{"old", "empty"} {
		t.Run(coordinatorDisk, func(t *testing.T) {
			e := startExchange(t, 1, 1)
			e.StopAll()
			rollBacks := []func(){e.SaveDisk("coordinator-1"), e.SaveDisk("storage-1")}
			e.RestartCoordinator(0)
			e.Storage[0].Restart()
			e.makeHistory()
			options := restore.Options{BackupPath: e.SaveBackup()}
			e.StopAll()
			for _, rollBack := range rollBacks {
				rollBack()
			}
			if coordinatorDisk == "empty" {
				e.EraseDisk("coordinator-1")
			}
			e.Storage[0].Restart()
			_, err := e.TryRestore(options)
			require.ErrorContains(t, err, "the backup is newer than the disks")
			e.makeUnusedRestore(0, options)
			// A repeat without the backup does not forget the proof.
			require.NotEmpty(t, e.RestoreAsNewPool(restore.Options{}).NewPoolKey)
		})
	}
}

func TestRepeatedRestoreDoesNotForgetACheckpoint(t *testing.T) {
	e := startExchange(t, 1, 1)
	e.StopAll()
	rollBacks := []func(){e.SaveDisk("coordinator-1"), e.SaveDisk("storage-1")}
	e.RestartCoordinator(0)
	e.Storage[0].Restart()
	h := e.makeHistory()
	e.StopAll()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	e.Storage[0].Restart()
	e.makeUnusedRestore(0, restore.Options{Checkpoints: []string{h.checkpoint}})
	require.NotEmpty(t, e.RestoreAsNewPool(restore.Options{}).NewPoolKey)
}

func TestCoordinatorRemembersAChangeOfTheVotersThroughARollback(t *testing.T) {
	t.Parallel()
	e := &exchange{&coordinatortest.Exchange{Cluster: coordinatortest.Start(t, 1, 2)}, t}
	e.waitUntilCaughtUp(e.StorageNodes...)
	e.StopAll()
	rollBacks := []func(){e.SaveDisk("coordinator-1"), e.SaveDisk("storage-1"), e.SaveDisk("storage-2")}
	e.RestartCoordinator(0)
	e.Storage[0].Restart()
	e.Storage[1].Restart()
	removal := protocol.StorageChange{Remove: []string{"storage-2"}}
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, removal)
	e.WaitUntil(func(t *assert.CollectT) {
		record, err := os.ReadFile(filepath.Join(e.GetProfileDirectory("coordinator-1"), "replica-voters"))
		require.NoError(t, err)
		require.NotContains(t, string(record), "storage-2")
	})
	e.StopAll()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	e.RestartCoordinator(0)
	e.Storage[0].Restart()
	e.Storage[1].Restart()
	e.WaitUntil(func(t *assert.CollectT) { require.ErrorContains(t, e.verifyPoolOnce(), "change of the voters") })
	require.Contains(t, e.RestoreAsNewPool(restore.Options{}).Reason, "change of the voters")
}

// declareLost runs 'declare-lost' at the first coordinator.
func (e *exchange) declareLost(request protocol.Declaration) (err error) {
	for attempt := 0; attempt < 2 && err == nil; attempt++ {
		request, err = rpc.CallNode(e.t.Context(), e.OperatorClient, e.Coordinators[0], protocol.DeclareLost, request)
	}
	return err
}
