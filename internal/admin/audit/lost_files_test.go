package audit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestRejectionWithoutScoresNeedsTheAbandonmentOfItsOwnFile(t *testing.T) {
	key, l := newPoolKey(t), ledgertest.NewLedger(7, true)
	l.CalibrateTable()
	command := l.NewRegisterCommand(ledgertest.NewManifest(ledgertest.GetSiteName(0), ledgertest.TableName, "lost"))
	ledgertest.MustExecute(l, ledgertest.StorageNode, command)
	ledgertest.MustExecute(l, ledgertest.Operator,
		ledger.AbandonLostFiles{{Attempt: command.Layout.Attempt, Batches: ledger.ListPendingBatches(l)}})
	require.NoError(t, key.verifyExport(key.signExport(t, l, listEvents(l))))

	for name, edit := range map[string]func(*protocol.Event){
		"another file": func(event *protocol.Event) { event.AbandonedFile = &digest.Digest{1} },
		"no file":      func(event *protocol.Event) { event.AbandonedFile = nil },
		"no action":    func(event *protocol.Event) { event.Action = "" },
		"acceptance":   func(event *protocol.Event) { event.Verdict.State = protocol.StateAccepted },
	} {
		events := listEvents(l)
		edit(&events[len(events)-2])
		require.Error(t, key.verifyExport(key.signExport(t, l, events)), name)
	}
}
