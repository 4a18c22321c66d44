package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestStorageNodeNamesAreNotReused(t *testing.T) {
	tx := newStorageTransaction()
	tx.setClusterVersion(protocol.ClusterVersion4)
	requireConflict := func(node protocol.Node) {
		t.Helper()
		expected := GetDirectory(tx)
		_, err := ChangeStorageNodes{Add: []protocol.Node{node}}.apply(tx)
		require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
		require.Equal(t, expected, GetDirectory(tx))
	}
	first := newCurrentLayout(tx, 1, 1)
	require.NoError(t, tx.commitLayout(first))
	applyStorageCommand(t, tx, ChangeStorageNodes{Add: listStorageNodes("a")})
	requireConflict(protocol.Node{Name: "a", Address: "moved:1"})

	applyStorageCommand(t, tx, ChangeStorageNodes{Remove: []string{"a"}})
	requireConflict(protocol.Node{Name: "a", Address: "a:1"})

	applyStorageCommand(t, tx, ReplaceLayouts{{PreviousAttemptID: first.AttemptID, Layout: newCurrentLayout(tx, 1, 2)}})
	applyStorageCommand(t, tx, FinishRemoval{StorageEpoch: GetDirectory(tx).StorageEpoch})
	require.Equal(t, listStorageNodes("b", "c"), GetDirectory(tx).StorageNodes)
	requireConflict(protocol.Node{Name: "a", Address: "a:1"})
	_, err := Invite{Peer: protocol.Peer{Name: "a", Role: protocol.RoleReader}}.apply(tx)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
	applyStorageCommand(t, tx, ChangeStorageNodes{Add: []protocol.Node{{Name: "d", Address: "a:1"}}})
}

func TestFinishRemovalNeedsTheDrainOfItsStorageEpoch(t *testing.T) {
	tx := newStorageTransaction()
	tx.setClusterVersion(protocol.ClusterVersion4)
	layout := newCurrentLayout(tx, 1, 1)
	require.NoError(t, tx.commitLayout(layout))
	applyStorageCommand(t, tx, ChangeStorageNodes{Remove: []string{"a"}})
	first := FinishRemoval{StorageEpoch: GetDirectory(tx).StorageEpoch}
	applyStorageCommand(t, tx, first)
	applyStorageCommand(t, tx, ChangeStorageNodes{Remove: []string{"b"}})
	applyStorageCommand(t, tx, SkipLostFiles{layout.Attempt})
	applyStorageCommand(t, tx, first)
	require.Equal(t, listStorageNodes("a", "b", "c"), GetDirectory(tx).StorageNodes)

	applyStorageCommand(t, tx, FinishRemoval{StorageEpoch: first.StorageEpoch + 1})
	require.Equal(t, listStorageNodes("c"), GetDirectory(tx).StorageNodes)
	require.Equal(t, []string{"a", "b"}, ListRemovedStorageNodes(tx))
}
