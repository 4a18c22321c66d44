package restore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
)

// restoreAfterTotalLoss leaves the storage nodes that are not at indexes as they are.
func (e *exchange) restoreAfterTotalLoss(backupPath string, indexes ...int) {
	e.EraseCoordinators()
	e.restartEmpty(indexes...)
	e.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
}

func (e *exchange) waitForConfirmations(names ...string) {
	e.t.Helper()
	e.WaitUntil(func(t *assert.CollectT) {
		status := coordinatortest.Call(e.t, e.OperatorClient, protocol.GetKeyStatus, protocol.Empty{})
		require.NotEmpty(t, status.History)
		for _, name := range names {
			require.NotContains(t, status.ListOutdatedMembers(), name)
		}
	})
}

func TestSilentNodeGetsNoKeysOfARotationThatTheBackupLacks(t *testing.T) {
	for _, name := range []string{"unfinished", "retired"} {
		t.Run(name, func(t *testing.T) {
			e := startExchange(t, 1, 3)
			backupPath := e.SaveBackup()
			e.Storage[2].Stop()
			require.NoError(t, enrollment.RotateKeys(t.Context(), e.OperatorClient))
			e.waitForConfirmations("storage-1", "storage-2")
			if name == "retired" {
				require.NoError(t, enrollment.RetireKeys(t.Context(), e.OperatorClient, true))
			}
			e.restoreAfterTotalLoss(backupPath, 0, 1)
			require.True(t, e.GetDirectory().HasStorageNode("storage-3"))

			e.Storage[2].Restart()
			stolen := e.OpenClient("storage-3")
			require.NoError(t, stolen.ExchangeKeyHistory(t.Context(), e.Coordinators[0].Address))
			require.ErrorContains(t, stolen.ReissueCertificate(t.Context()), "may have been removed")
		})
	}
}

func TestSilentNodeFollowsARotationAfterTheRestore(t *testing.T) {
	e := startExchange(t, 1, 3)
	backupPath := e.SaveBackup()
	e.Storage[2].Stop()
	e.restoreAfterTotalLoss(backupPath, 0, 1)
	require.NoError(t, enrollment.RotateKeys(t.Context(), e.OperatorClient))
	e.waitForConfirmations("storage-1", "storage-2")
	require.NoError(t, enrollment.RetireKeys(t.Context(), e.OperatorClient, true))

	e.Storage[2].Restart()
	e.WaitUntil(func(t *assert.CollectT) {
		identity, err := pki.LoadIdentity(e.GetProfileDirectory("storage-3"))
		require.NoError(t, err)
		_, err = identity.GetTicketKey(protocol.FoundingGeneration + 1)
		require.NoError(t, err)
	})
}

func TestNewPoolLearnsAgainWhoHasFollowedARotation(t *testing.T) {
	e := startExchange(t, 3, 3)
	backupPath := e.SaveBackup()
	nodeNames := protocol.ListNames(append(e.Coordinators[:3:3], e.StorageNodes...))
	require.NoError(t, enrollment.RotateKeys(t.Context(), e.OperatorClient))
	_, err := e.Reader.GetDirectory(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, enrollment.FollowRotation(t.Context(), e.Reader))
	e.waitForConfirmations(append(nodeNames, e.Reader.Identity.Name)...)

	e.restoreAfterTotalLoss(backupPath, 0, 1, 2)
	e.RestartCoordinator(1)
	e.RestartCoordinator(2)
	e.waitForConfirmations(nodeNames...)
	reader := e.RejoinMember(e.Reader.Identity.Peer)
	require.NoError(t, enrollment.FollowRotation(t.Context(), reader))
	require.NoError(t, enrollment.FollowRotation(t.Context(), e.OperatorClient))
	e.waitForConfirmations(reader.Identity.Name, e.Operator)
}

func TestInviteRevokedMembersReplacesOnlyInvalidFiles(t *testing.T) {
	e := startExchange(t, 1, 1)
	e.restoreAfterTotalLoss(e.SaveBackup(), 0)
	directory := t.TempDir()
	first, err := operator.InviteRevokedMembers(t.Context(), e.OperatorClient, directory, func() {})
	require.NoError(t, err)
	keptPath := filepath.Join(directory, e.Auditor.Identity.Name+".invitation")
	expected, err := os.ReadFile(keptPath)
	require.NoError(t, err)
	replacement := protocol.InviteRequest{Peer: e.Reader.Identity.Peer, TokenDigest: ledgertest.MakeDigest("token")}
	coordinatortest.Call(t, e.OperatorClient, protocol.ReplaceKey, replacement)

	second, err := operator.InviteRevokedMembers(t.Context(), e.OperatorClient, directory, func() {})
	require.NoError(t, err)
	require.Equal(t, operator.InvitationCounts{WrittenCount: 1, KeptCount: first.WrittenCount - 1}, second)
	actual, err := os.ReadFile(keptPath)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	invitation, err := pki.LoadInvitation(filepath.Join(directory, replacement.Name+".invitation"))
	require.NoError(t, err)
	e.RedeemInvitation(invitation)
}
