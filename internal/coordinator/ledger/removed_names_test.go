package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// Before cluster version 4, the ledger kept no record of a removed storage node.
func TestReusedStorageNodeNameValidatesNoEarlierKey(t *testing.T) {
	tx := newStorageTransaction()
	applyStorageCommand(t, tx, ChangeStorageNodes{Remove: []string{"a"}})
	require.Equal(t, listStorageNodes("b", "c"), GetDirectory(tx).StorageNodes)
	tx.setClusterVersion(protocol.ClusterVersion5)
	addition := ChangeStorageNodes{Add: listStorageNodes("a"), KeyDigest: digest.Sum([]byte("new"))}
	applyStorageCommand(t, tx, addition)
	applyStorageCommand(t, tx, addition)

	caller := protocol.Caller{Peer: protocol.Peer{Name: "a", Role: protocol.RoleStorage}, PublicKey: []byte("new")}
	require.NoError(t, GetMember(tx, "a").CheckCaller(caller))
	caller.PublicKey = []byte("removed")
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(GetMember(tx, "a").CheckCaller(caller)))

	addition.KeyDigest = digest.Sum(caller.PublicKey)
	_, err := addition.apply(tx)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
}
