package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestResumeAcceptsASkippedLayoutWithARemovedNode(t *testing.T) {
	tx := newStorageTransaction()
	tx.setClusterVersion(protocol.ClusterVersion4)
	layout := newCurrentLayout(tx, 1, 1)
	require.NoError(t, tx.commitLayout(layout))
	applyStorageCommand(t, tx, ChangeStorageNodes{Remove: []string{"a"}})
	applyStorageCommand(t, tx, SkipLostFiles{layout.Attempt})
	applyStorageCommand(t, tx, FinishRemoval{StorageEpoch: GetDirectory(tx).StorageEpoch})
	isRestoring.set(tx, true)

	applyStorageCommand(t, tx, Resume{})
	require.False(t, IsRestoring(tx))
	require.Equal(t, listStorageNodes("b", "c"), GetDirectory(tx).StorageNodes)
}
