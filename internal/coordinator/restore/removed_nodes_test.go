package restore_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
)

// startWithRemovalAfterBackup stops and removes storage-3, and returns once the profile records that.
func startWithRemovalAfterBackup(t *testing.T) (e *exchange, backupPath string) {
	e = startExchange(t, 1, 3)
	getVoterChange := func(t require.TestingT) protocol.ArchivePosition {
		return e.probeNode(t, e.Coordinators[0]).VoterChange
	}
	e.WaitUntil(func(t *assert.CollectT) { require.NotZero(t, getVoterChange(t)) })
	founding, backupPath := getVoterChange(t), e.SaveBackup()
	e.Storage[2].Stop()
	removal := protocol.StorageChange{Remove: []string{"storage-3"}}
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, removal)
	e.WaitUntil(func(t *assert.CollectT) { require.NotEqual(t, founding, getVoterChange(t)) })
	return e, backupPath
}

func TestRestoreRepeatsTheRemovalOfANodeThatAnswers(t *testing.T) {
	for _, certificate := range []string{"valid", "retired"} {
		t.Run(certificate, func(t *testing.T) {
			e, backupPath := startWithRemovalAfterBackup(t)
			if certificate == "retired" {
				require.NoError(t, enrollment.RotateKeys(t.Context(), e.OperatorClient))
				e.waitForConfirmations("storage-1", "storage-2")
				require.NoError(t, enrollment.RetireKeys(t.Context(), e.OperatorClient, true))
			}
			e.EraseCoordinators()
			e.restartEmpty(0, 1)
			e.Storage[2].Restart()

			report := e.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
			require.Equal(t, []string{"storage-3"}, report.RemovedStorageNodes)
			require.Equal(t, e.StorageNodes[:2], e.GetDirectory().GetTargetNodes())
			if certificate == "retired" {
				require.ErrorContains(t, e.requestReissue("storage-3"), "may have been removed")
			}
		})
	}
}

func TestRestoreGivesNoPoolToARemovedNodeAlone(t *testing.T) {
	e, backupPath := startWithRemovalAfterBackup(t)
	e.StopAll()
	e.EraseCoordinators()
	e.Storage[2].Restart()
	_, err := e.TryRestore(restore.Options{
		BackupPath: backupPath, AllowsNewPoolID: true, OperatorName: e.Operator,
		InvitationPath: filepath.Join(t.TempDir(), "invitation"),
	})
	require.ErrorContains(t, err, "later removal of storage-3")
}
