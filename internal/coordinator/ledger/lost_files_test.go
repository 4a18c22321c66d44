package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/layoutlog"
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

func TestAbandonedFileIsMarkedUntilItIsRewritten(t *testing.T) {
	tx := newStorageTransaction()
	tx.setClusterVersion(protocol.ClusterVersion4)
	layout := newCurrentLayout(tx, 1, 1)
	require.NoError(t, tx.commitLayout(layout))
	countAbandoned := func() int { return len(slices.Collect(layoutlog.ScanAbandoned(tx, 0))) }
	applyStorageCommand(t, tx, ChangeStorageNodes{Remove: []string{"a"}})
	applyStorageCommand(t, tx, SkipLostFiles{layout.Attempt})
	require.Zero(t, countAbandoned(), "cluster version 4 has no mark")

	tx.setClusterVersion(protocol.ClusterVersion5)
	applyStorageCommand(t, tx, AbandonFiles{newCurrentLayout(tx, 1, 2).Attempt})
	require.Zero(t, countAbandoned(), "another attempt of the file")
	for range 2 {
		applyStorageCommand(t, tx, AbandonFiles{layout.Attempt})
		require.Equal(t, 1, countAbandoned())
		require.EqualValues(t, 3, layoutlog.GetTotals(tx).Revision)
	}
	applyStorageCommand(t, tx, ReplaceLayouts{{PreviousAttemptID: layout.AttemptID, Layout: newCurrentLayout(tx, 1, 2)}})
	require.Zero(t, countAbandoned())
}
