package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/layoutlog"
	"cirrus.example/cirrus/internal/protocol"
)

func TestRemovalDuringARestoreKeepsANodeThatHoldsRecoveredFiles(t *testing.T) {
	// The lost ledger added d, migrated its file, and then began to drain a.
	lost := newStorageTransaction()
	applyStorageCommand(t, lost, ChangeStorageNodes{Add: listStorageNodes("d")})
	layouts := []protocol.Layout{newCurrentLayout(lost, 1, 1)}

	tx := newStorageTransaction()
	tx.setClusterVersion(protocol.ClusterVersion4)
	BeginRestore(tx, 1, "a backup")
	applyStorageCommand(t, tx, RecoverCatalog{
		Start: layoutlog.GetPosition(tx), Changes: protocol.CatalogChanges{Layouts: layouts},
	})
	applyStorageCommand(t, tx, ChangeStorageNodes{Remove: []string{"a"}})
	require.True(t, GetDirectory(tx).HasStorageNode("a"))
	applyStorageCommand(t, tx, ChangeStorageNodes{Add: listStorageNodes("d")})
	applyStorageCommand(t, tx, Resume{})
	applyStorageCommand(t, tx, FinishRemoval{StorageEpoch: GetDirectory(tx).StorageEpoch})
	require.True(t, GetDirectory(tx).HasStorageNode("a"))

	replacement := newCurrentLayout(tx, 1, 2)
	applyStorageCommand(t, tx, ReplaceLayouts{{PreviousAttemptID: layouts[0].AttemptID, Layout: replacement}})
	applyStorageCommand(t, tx, FinishRemoval{StorageEpoch: GetDirectory(tx).StorageEpoch})
	require.Equal(t, listStorageNodes("b", "c", "d"), GetDirectory(tx).StorageNodes)
}

func TestRestoreWithoutABaselineRevokesOnlyTheInvitationsThatPredateIt(t *testing.T) {
	tx := newStorageTransaction()
	tx.setClusterVersion(protocol.ClusterVersion4)
	inviteReader := func(name string, timeMs int64) {
		tx.timeMs = timeMs
		peer := protocol.Peer{Name: name, Role: protocol.RoleReader}
		applyStorageCommand(t, tx, Invite{Peer: peer, TokenDigest: digest.Sum([]byte(name))})
	}
	inviteReader("earlier", 1)
	BeginRestore(tx, 2, "a backup")
	restoreBaseline.records.delete(tx, "") // Release 0.5.0 wrote none.
	inviteReader("later", 3)
	applyStorageCommand(t, tx, RecoverRevocation("earlier"))
	applyStorageCommand(t, tx, RecoverRevocation("later"))
	require.Equal(t, []string{"later"}, invitations.listKeys(tx))
}
