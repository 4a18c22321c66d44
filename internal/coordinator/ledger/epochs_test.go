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
	require.Equal(t, listStorageNodes("b", "c"), GetDirectory(tx).StorageNodes)
	requireConflict(protocol.Node{Name: "a", Address: "a:1"})
	_, err := Invite{Peer: protocol.Peer{Name: "a", Role: protocol.RoleReader}}.apply(tx)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
	applyStorageCommand(t, tx, ChangeStorageNodes{Add: []protocol.Node{{Name: "d", Address: "a:1"}}})
}
