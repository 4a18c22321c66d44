package ledger_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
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

func loadSigningKeys(store kv.Reader) ledger.SigningKeys {
	directory := ledger.GetDirectory(store)
	keys := map[string]ed25519.PublicKey{}
	for _, member := range directory.Members {
		keys[member.Name] = member.SigningKey
	}
	return ledger.SigningKeys{
		Revision: directory.Revision,
		GetKey:   func(site string) ed25519.PublicKey { return keys[site] },
	}
}

func newPrefetcher(keys ledger.SigningKeys) *ledger.Prefetcher {
	return ledger.NewPrefetcher(func() ledger.SigningKeys { return keys }, func(task func()) { go task() })
}

// applyPrefetched returns the code of each entry of block.
func applyPrefetched(l *ledgertest.Ledger, keys ledger.SigningKeys, block ledger.Block) (codes []protocol.Code) {
	command := ledger.EncodeCommand(ledgertest.Coordinator, l.TimeMs, block)
	prefetcher := newPrefetcher(keys)
	prefetcher.Prefetch(command)
	for _, result := range prefetcher.Apply(l, command).Value.([]ledger.BlockResult) {
		codes = append(codes, protocol.GetCode(result.Err))
	}
	return codes
}

func newScoresEntry(state *panel.State, contentDigest digest.Digest, scores ...protocol.ScoreRecord) ledger.BlockEntry {
	return ledger.BlockEntry{
		Node: ledgertest.StorageNode.Name, ContentDigest: &contentDigest,
		Scores: &ledger.RecordScores{Sequence: state.Sequence, InvitedCount: 5, Scores: scores},
	}
}

func TestPrefetchValidatesNoOtherStatement(t *testing.T) {
	l := newCalibratedLedger(7)
	state, _ := ledger.GetPanel(l, registerRelease(l, "pending").Sequence)
	validators := state.ListValidators(2)
	content := state.Manifest.ContentDigest
	valid := l.NewScore(&state, validators[0], passing)
	altered := l.NewScore(&state, validators[1], failing)
	altered.Statistics = passing

	otherContent := ledgertest.MakeDigest("other content")
	otherState := state
	otherState.Submission = new(*state.Submission)
	otherState.Manifest.ContentDigest = otherContent
	moved := l.NewScore(&otherState, validators[1], passing)

	codes := applyPrefetched(l, loadSigningKeys(l), ledger.Block{
		newScoresEntry(&state, content, valid, altered),
		newScoresEntry(&state, otherContent, moved),
		newScoresEntry(&state, otherContent, valid),
	})
	require.Equal(t, []protocol.Code{protocol.CodeForbidden, protocol.CodeForbidden, ""}, codes)
	state, _ = ledger.GetPanel(l, state.Sequence)
	require.Equal(t, []protocol.ScoreRecord{valid}, state.Scores)
}

func TestPrefetchWithTheKeysOfAnotherRevisionIsNotUsed(t *testing.T) {
	l := newCalibratedLedger(7)
	registration := l.NewRegisterCommand(newManifest("forged"))
	registration.Manifest = protocol.Sign(ledgertest.GetSigningKey("other"), registration.Manifest.Statement)
	otherKeys := ledger.SigningKeys{
		Revision: ledger.GetRevision(l) - 1,
		GetKey:   func(string) ed25519.PublicKey { return ledgertest.GetPublicKey("other") },
	}
	block := ledger.Block{{Node: ledgertest.StorageNode.Name, Registration: &registration}}
	require.Equal(t, []protocol.Code{protocol.CodeForbidden}, applyPrefetched(l, otherKeys, block))
}

func TestPrefetcherEqualsApplyForAnyOrderOfPrefetches(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	workload := ledgertest.NewSignedWorkload(1, 7)
	expected := kv.NewMemory()
	workload.Initialize(expected)
	actual := expected.Clone()
	prefetcher := newPrefetcher(loadSigningKeys(actual))
	for range 20 {
		var committed [][]byte
		for range random.IntN(20) {
			command := workload.NextCommand(expected)
			if random.IntN(4) > 0 {
				prefetcher.Prefetch(command)
			}
			if random.IntN(4) > 0 {
				ledger.Apply(expected, command)
				committed = append(committed, command)
			}
		}
		for _, command := range committed {
			prefetcher.Apply(actual, command)
		}
		require.Equal(t, dumpStore(expected), dumpStore(actual))
	}
}
