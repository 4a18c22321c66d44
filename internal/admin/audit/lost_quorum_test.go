package audit_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestRejectionForALostQuorumIsRecomputed(t *testing.T) {
	l := ledgertest.NewLedger(7, true)
	l.CalibrateTable()
	manifest := ledgertest.NewManifest(ledgertest.GetSiteName(0), ledgertest.TableName, "pending")
	ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest))
	for _, index := range []int{5, 6} {
		ledgertest.MustExecute(l, ledgertest.Operator,
			ledger.SetSuspension{Name: ledgertest.GetSiteName(index), IsSuspended: true, Reason: "test"})
	}
	require.Empty(t, ledger.ListPanels(l))
	key := newPoolKey(t)
	events := listEvents(l)
	require.NoError(t, key.verifyExport(key.signExport(t, l, events)))

	// Before the second suspension, five validators remain.
	index := slices.IndexFunc(events, func(event protocol.Event) bool {
		return event.Verdict != nil && event.Verdict.State == protocol.StateRejected
	})
	events[index-1], events[index] = events[index], events[index-1]
	events[index-1].Index, events[index].Index = events[index].Index, events[index-1].Index
	require.ErrorContains(t, key.verifyExport(key.signExport(t, l, events)), "gets a verdict without scores")
}
