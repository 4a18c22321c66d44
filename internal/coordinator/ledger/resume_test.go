package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestResumeAfterARemovalLeftAVacantSlot(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	manifest := newManifest("moved")
	manifest.IsCalibration = true
	command := l.NewRegisterCommand(manifest)
	layout := &command.Layout
	layout.Nodes = slices.Insert(layout.Nodes, 1, protocol.VacantSlot)
	layout.ShardDigests = slices.Insert(layout.ShardDigests, 1, 0)
	layout.Options.WrittenNodeCount = len(layout.Nodes)
	ledgertest.MustExecute(l, ledgertest.StorageNode, command)

	ledger.BeginRestore(l, l.TimeMs, "a backup")
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.Resume{})
	require.False(t, ledger.IsRestoring(l))
	require.Equal(t, layout.Epoch, ledger.GetDirectory(l).StorageEpoch)
}
