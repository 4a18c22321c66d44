package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestBlockEqualsItsEntriesAsCommands(t *testing.T) {
	separate := newCalibratedLedger(7)
	pending, _ := ledger.GetPanel(separate, registerRelease(separate, "pending").Sequence)
	joint := &ledgertest.Ledger{
		ReadWriter: separate.ReadWriter.(*kv.Memory).Clone(),
		TimeMs:     separate.TimeMs,
		IsSigned:   true,
	}

	scores := ledger.RecordScores{Sequence: pending.Sequence, InvitedCount: 5}
	for _, validator := range pending.ListValidators(5) {
		scores.Scores = append(scores.Scores, separate.NewScore(&pending, validator, ledgertest.NewStatistics(2, true)))
	}
	forged := ledger.RecordScores{
		Sequence:     pending.Sequence,
		InvitedCount: 5,
		Scores:       []protocol.ScoreRecord{scores.Scores[0]},
	}
	forged.Scores[0].SummaryDigest = ledgertest.MakeDigest("other summary")
	partial := ledger.RecordScores{Sequence: pending.Sequence, InvitedCount: 5, Scores: scores.Scores[:2]}
	first := separate.NewRegisterCommand(newManifest("first"))
	repeat := first
	repeat.Seed = ledgertest.MakeDigest("other seed")
	unsigned := separate.NewRegisterCommand(newManifest("unsigned"))
	unsigned.Manifest.Signature = first.Manifest.Signature
	block := ledger.Block{
		{
			Registration: &first,
		},
		{Registration: &unsigned},
		{Scores: &forged},
		{Scores: &partial},
		{Registration: &repeat},
		{Scores: &scores},
	}
	var expectedCodes []protocol.Code
	for index, entry := range block {
		block[index].Node = ledgertest.StorageNode.Name
		var err error
		if entry.Registration != nil {
			_, err = ledgertest.Execute(separate, ledgertest.StorageNode, *entry.Registration)
		} else {
			_, err = ledgertest.Execute(separate, ledgertest.Coordinator, *entry.Scores)
		}
		expectedCodes = append(expectedCodes, protocol.GetCode(err))
	}
	require.Equal(t, []protocol.Code{"", protocol.CodeForbidden, protocol.CodeForbidden, "", "", ""}, expectedCodes)

	block = append(
		block,
		ledger.BlockEntry{Node: "removed-node", Registration: new(separate.NewRegisterCommand(newManifest("late")))},
	)
	results := ledgertest.MustExecute(joint, ledgertest.Coordinator, block)
	for index, expected := range append(expectedCodes, protocol.CodeForbidden) {
		require.Equal(t, expected, protocol.GetCode(results[index].Err), "entry %d", index)
	}
	require.Equal(t, dumpStore(separate), dumpStore(joint))
	require.Len(t, results[3].Panel.Scores, 2)
	require.Equal(t, first.Seed, results[4].Panel.Seed)
	require.Nil(t, results[5].Panel)
}
