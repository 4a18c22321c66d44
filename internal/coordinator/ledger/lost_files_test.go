package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

func TestAbandonmentSettlesAReleaseByItsCurrentState(t *testing.T) {
	type change func(l *ledgertest.Ledger, sequence uint64, stripe, own protocol.Layout)
	decide := func(isPassing bool) change {
		return func(l *ledgertest.Ledger, sequence uint64, _, _ protocol.Layout) {
			l.DecideRelease(sequence, ledgertest.NewStatistics(2, isPassing))
		}
	}
	for name, expected := range map[string]struct {
		changeAfterListing change
		state              protocol.ReleaseState
		recallCount        int
		isAbandoned        bool
	}{
		"pending":  {func(*ledgertest.Ledger, uint64, protocol.Layout, protocol.Layout) {}, protocol.StateRejected, 0, true},
		"accepted": {decide(true), protocol.StateAccepted, 1, true},
		"rejected": {decide(false), protocol.StateRejected, 0, true},
		"rewritten": {func(l *ledgertest.Ledger, _ uint64, stripe, _ protocol.Layout) {
			replacement := protocol.LayoutReplacement{PreviousAttemptID: stripe.AttemptID, Layout: stripe}
			replacement.Layout.AttemptID[len(stripe.AttemptID)-1]++
			ledgertest.MustExecute(l, ledgertest.StorageNode, ledger.ReplaceLayouts{replacement})
		}, protocol.StatePending, 0, false},
		"unpacked": {func(l *ledgertest.Ledger, _ uint64, stripe, own protocol.Layout) {
			ledgertest.MustExecute(l, ledgertest.StorageNode,
				ledger.ReplaceLayouts{{Layout: own, Stripes: []digest.Digest{stripe.FileDigest}}})
		}, protocol.StatePending, 0, true},
	} {
		l := ledgertest.NewLedger(7, false)
		l.CalibrateTable()
		var commands []ledger.RegisterRelease
		stripe := ledgertest.NewLayout(ledger.GetDirectory(l), digest.Digest{1}, digest.Digest{2})
		stripe.FileSize, stripe.Options.CompressedSize = 200, 200
		for _, releaseID := range []string{"listed", "stored-elsewhere"} {
			command := l.NewRegisterCommand(
				ledgertest.NewManifest(ledgertest.GetSiteName(0), ledgertest.TableName, releaseID))
			stripe.Options.PackedFiles = append(stripe.Options.PackedFiles,
				protocol.PackedFile{FileDigest: command.Layout.FileDigest, FileSize: 100})
			commands = append(commands, command)
		}
		own := commands[0].Layout
		var sequences []uint64
		for index, command := range commands {
			command.Layout, command.FileIndex = stripe, index
			sequences = append(sequences, ledgertest.MustExecute(l, ledgertest.StorageNode, command).Sequence)
		}
		abandonment := ledger.AbandonLostFiles{{Attempt: stripe.Attempt, Batches: ledger.ListPendingBatches(l)[:1]}}
		expected.changeAfterListing(l, sequences[0], stripe, own)

		for range 2 {
			abandoned := ledgertest.MustExecute(l, ledgertest.Operator, abandonment)
			require.Equal(t, expected.isAbandoned, len(abandoned) == 1, name)
			require.Equal(t, expected.isAbandoned, layoutlog.HasAbandoned(l, 0), name)
			require.Equal(t, expected.state, ledger.GetRelease(l, sequences[0]).State, name)
			require.Equal(t, protocol.StatePending, ledger.GetRelease(l, sequences[1]).State, name)
			require.Len(t, poollog.ListRecallIndexes(l), expected.recallCount, name)
		}
	}
}
