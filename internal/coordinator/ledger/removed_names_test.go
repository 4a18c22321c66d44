package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// Before cluster version 4, the ledger kept no record of a removed storage node.
func TestStorageNodeNameRemovedBeforeClusterVersion4IsNotReused(t *testing.T) {
	tx := newStorageTransaction()
	applyStorageCommand(t, tx, ChangeStorageNodes{Remove: []string{"a"}})
	require.Equal(t, listStorageNodes("b", "c"), GetDirectory(tx).StorageNodes)
	tx.setClusterVersion(protocol.ClusterVersion4)

	_, err := ChangeStorageNodes{Add: listStorageNodes("a")}.apply(tx)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
	})
}
