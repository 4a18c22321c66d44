package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestCancelledCalibrationCanBeRepeatedAtOnce(t *testing.T) {
	suspendAndLift := func(l *ledgertest.Ledger) {
		for _, isSuspended := range []bool{true, false} {
			suspension := ledger.SetSuspension{Name: publisher.Name, IsSuspended: isSuspended, Reason: "test"}
			ledgertest.MustExecute(l, ledgertest.Operator, suspension)
		}
	}
	restore := func(l *ledgertest.Ledger) {
		beginPool(l)
		ledgertest.MustExecute(l, publisher, ledger.ConfirmCharges{RestoreID: testLineage})
	}
	for _, cancel := range []func(*ledgertest.Ledger){suspendAndLift, restore} {
		l := ledgertest.NewLedger(7, false)
		first := newManifest("first")
		second := newManifest("second")
		first.IsCalibration = true
		second.IsCalibration = true
		ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(first))
		_, err := ledger.CheckManifest(l, &second, l.TimeMs)
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
		cancel(l)
		_, err = ledger.CheckManifest(l, &second, l.TimeMs)
		require.NoError(t, err)
	}
}
