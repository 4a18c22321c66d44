package ledger_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/check"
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

// newPrefetcher returns a Prefetcher that runs each task at once, so that a test is reproducible.
func newPrefetcher(store kv.Reader, loadKeys func() ledger.SigningKeys) *ledger.Prefetcher {
	return ledger.NewPrefetcher(ledger.PrefetchConfig{
		LoadKeys: loadKeys, OpenState: func() kv.Reader { return store }, Start: func(task func()) { task() },
	})
}

// applyPrefetched returns the code of each entry of block.
func applyPrefetched(l *ledgertest.Ledger, keys ledger.SigningKeys, block ledger.Block) (codes []protocol.Code) {
	command := ledger.EncodeCommand(ledgertest.Coordinator, l.TimeMs, block)
	prefetcher := newPrefetcher(l, func() ledger.SigningKeys { return keys })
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

func TestLeaderMarksOnlyValidEntriesAndItsMarkEndsWithTheRevision(t *testing.T) {
	l := newCalibratedLedger(7)
	newEntry := func(releaseID string, isForged bool) ledger.BlockEntry {
		command := l.NewRegisterCommand(newManifest(releaseID))
		if isForged {
			command.Manifest.Signature[0]++
		}
		return ledger.BlockEntry{Node: ledgertest.StorageNode.Name, Registration: &command}
	}
	keys := loadSigningKeys(l)
	block := ledger.Block{newEntry("valid", false), newEntry("forged", true)}
	block.MarkVerifiedEntries(keys)
	require.Equal(t, []uint64{keys.Revision, 0}, []uint64{block[0].VerifiedRevision, block[1].VerifiedRevision})
	require.Equal(t, []protocol.Code{"", protocol.CodeForbidden}, applyPrefetched(l, keys, block))

	// No leader marks these. They show when a replica relies on the mark, whichever keys its prefetch had.
	l.JoinSite("late")
	for index, prefetchKeys := range []ledger.SigningKeys{keys, loadSigningKeys(l)} {
		block = nil
		for offset := range uint64(3) {
			entry := newEntry(fmt.Sprint("forged-", index, "-", offset), true)
			entry.VerifiedRevision = ledger.GetRevision(l) + offset - 1
			block = append(block, entry)
		}
		require.Equal(
			t,
			[]protocol.Code{
				protocol.CodeForbidden,
				"",
				protocol.CodeForbidden,
			},
			applyPrefetched(l, prefetchKeys, block),
		)
	}
	_, err := ledger.PrepareCommand(
		ledgertest.NewLedgerAtVersion(protocol.ClusterVersion4, 0, true), ledgertest.Coordinator, 0, block)
	require.ErrorContains(t, err, "version 5")
}

func TestUploadFilterNoticesLostValidatorsWithinASecond(t *testing.T) {
	l := newCalibratedLedger(7)
	var filter ledger.UploadFilter
	manifest, repeated := newManifest("new"), registerRelease(l, "registered").Manifest
	require.True(t, filter.IsAdmissible(l, &manifest, l.TimeMs))
	require.False(t, filter.IsAdmissible(l, &repeated, l.TimeMs))
	for _, index := range []int{5, 6} {
		ledgertest.MustExecute(
			l,
			ledgertest.Operator,
			ledger.SetSuspension{Name: ledgertest.GetSiteName(index), IsSuspended: true, Reason: "test"},
		)
	}
	_, err := ledger.CheckManifest(l, &manifest, l.TimeMs)
	require.Equal(t, protocol.CodeNotReady, protocol.GetCode(err))
	require.False(t, filter.IsAdmissible(l, &manifest, l.TimeMs+1001))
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
	l.JoinSite("late")
	otherKeys := ledger.SigningKeys{
		Revision: ledger.GetRevision(l) - 1,
		GetKey:   func(string) ed25519.PublicKey { return ledgertest.GetPublicKey("other") },
	}
	block := ledger.Block{{Node: ledgertest.StorageNode.Name, Registration: &registration}}
	require.Equal(t, []protocol.Code{protocol.CodeForbidden}, applyPrefetched(l, otherKeys, block))
}

// TestPrefetcherEqualsApply prefetches commands that are lost, omits prefetches, restarts the Prefetcher, and replaces
// its state by that of another history.
func TestPrefetcherEqualsApply(t *testing.T) {
	outcomes := map[any]bool{}
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		workload := ledgertest.NewSignedWorkload(seed, 7)
		if seed%2 == 1 {
			workload.EnableSealing(seed)
		}
		expected := kv.NewMemory()
		workload.Initialize(expected)
		actual := &ledgertest.Ledger{ReadWriter: expected.Clone()}
		loadKeys := func() ledger.SigningKeys { return loadSigningKeys(actual) }
		prefetcher, otherHistory := newPrefetcher(actual, loadKeys), expected.Clone()
		for range 80 {
			switch random.IntN(12) {
			case 0:
				prefetcher = newPrefetcher(actual, loadKeys)
			case 1:
				otherHistory = expected.Clone()
			case 2, 3:
				expected, otherHistory = otherHistory, expected
				actual.ReadWriter = expected.Clone()
			}
			var committed [][]byte
			var results []*ledger.Result
			for range random.IntN(8) {
				command := workload.NextCommand(expected)
				if random.IntN(4) > 0 {
					prefetcher.Prefetch(command)
				}
				if random.IntN(4) > 0 {
					committed, results = append(committed, command), append(results, ledger.Apply(expected, command))
				}
			}
			for index, command := range committed {
				require.Equal(t, results[index], prefetcher.Apply(actual, command), "seed %d", seed)
				outcomes[protocol.GetCode(results[index].Err)] = true
				for _, release := range results[index].Decided {
					outcomes[release.State] = true
				}
			}
			require.Equal(t, dumpStore(expected), dumpStore(actual), "seed %d", seed)
		}
	}
	for _, outcome := range []any{protocol.StateAccepted, protocol.StateRejected, protocol.CodeOverBudget} {
		require.Contains(t, outcomes, outcome)
	}
}

func TestPrefetcherUsesNoPanelOfAReplacedState(t *testing.T) {
	first := newCalibratedLedger(7)
	second := &ledgertest.Ledger{
		ReadWriter: first.ReadWriter.(*kv.Memory).Clone(),
		TimeMs:     first.TimeMs,
		IsSigned:   true,
	}
	prefetcher := newPrefetcher(first, func() ledger.SigningKeys { return loadSigningKeys(first) })
	applyEntry := func(l *ledgertest.Ledger, entry ledger.BlockEntry) ledger.BlockResult {
		entry.Node = ledgertest.StorageNode.Name
		command := ledger.EncodeCommand(ledgertest.Coordinator, l.TimeMs, ledger.Block{entry})
		prefetcher.Prefetch(command)
		return prefetcher.Apply(l, command).Value.([]ledger.BlockResult)[0]
	}
	discarded := applyEntry(first, ledger.BlockEntry{Registration: new(first.NewRegisterCommand(newManifest("first")))})
	state, _ := ledger.GetPanel(second, registerRelease(second, "second").Sequence)
	require.Equal(t, discarded.Panel.Sequence, state.Sequence)
	score := second.NewScore(&state, state.ListValidators(1)[0], passing)
	result := applyEntry(second, newScoresEntry(&state, state.Manifest.ContentDigest, score))
	require.NoError(t, result.Err)
	require.Equal(t, "second", result.Panel.Manifest.ReleaseID)
}

// An epoch change discards a registration, and the next release gets its sequence and its panel.
func TestScoreOfADiscardedReleaseIsRefusedForTheNextOne(t *testing.T) {
	discarded := newCalibratedLedger(7)
	l := &ledgertest.Ledger{
		ReadWriter: discarded.ReadWriter.(*kv.Memory).Clone(),
		TimeMs:     discarded.TimeMs,
		IsSigned:   true,
	}
	oldState, _ := ledger.GetPanel(discarded, registerRelease(discarded, "first").Sequence)
	state, _ := ledger.GetPanel(l, registerRelease(l, "second").Sequence)
	require.Equal(t, oldState.Sequence, state.Sequence)
	validator := state.ListValidators(1)[0]
	prefetcher := newPrefetcher(l, func() ledger.SigningKeys { return loadSigningKeys(l) })
	applyEntry := func(entry ledger.BlockEntry) error {
		entry.Node = ledgertest.StorageNode.Name
		command := ledger.EncodeCommand(ledgertest.Coordinator, l.TimeMs, ledger.Block{entry})
		expected, _ := ledger.TryCommand(l, command)
		prefetcher.Prefetch(command)
		result := prefetcher.Apply(l, command)
		require.Equal(t, expected.Value, result.Value)
		return result.Value.([]ledger.BlockResult)[0].Err
	}
	oldScore := discarded.NewScore(&oldState, validator, passing)
	for _, content := range []digest.Digest{oldState.Manifest.ContentDigest, state.Manifest.ContentDigest} {
		entry := newScoresEntry(&state, content, oldScore)
		require.ErrorContains(t, applyEntry(entry), "signature")
		_, err := ledgertest.Execute(l, ledgertest.Coordinator, *entry.Scores)
		require.ErrorContains(t, err, "signature")
	}
	score := l.NewScore(&state, validator, passing)
	require.NoError(t, applyEntry(newScoresEntry(&state, state.Manifest.ContentDigest, score)))
}

func TestPrefetcherNoticesALostQuorumAfterASuspension(t *testing.T) {
	for _, isStateReplaced := range []bool{false, true} {
		l := newCalibratedLedger(8)
		state, _ := ledger.GetPanel(l, registerRelease(l, "pending").Sequence)
		validators := state.ListValidators(7)
		prefetcher := newPrefetcher(l, func() ledger.SigningKeys { return loadSigningKeys(l) })
		addScore := func(validator string, statistics check.Statistics) *ledger.Result {
			entry := newScoresEntry(&state, state.Manifest.ContentDigest, l.NewScore(&state, validator, statistics))
			return prefetcher.Apply(l, ledger.EncodeCommand(ledgertest.Coordinator, l.TimeMs, ledger.Block{entry}))
		}
		addScore(validators[0], passing)
		for _, validator := range validators[5:] {
			suspension := ledger.EncodeCommand(ledgertest.Operator, l.TimeMs,
				ledger.SetSuspension{Name: validator, IsSuspended: true, Reason: "review"})
			if isStateReplaced {
				ledger.Apply(l, suspension)
			} else {
				prefetcher.Apply(l, suspension)
			}
		}
		var decided []protocol.Release
		for index, statistics := range []check.Statistics{passing, failing, failing} {
			decided = append(decided, addScore(validators[1+index], statistics).Decided...)
		}
		require.Len(t, decided, 1)
		require.Contains(t, decided[0].Reason, "too many of its validators were suspended")
	}
}

func TestBlockHoldsAStripeOnceEvenIfItsFirstBatchIsRefused(t *testing.T) {
	l := newCalibratedLedger(7)
	var block ledger.Block
	var files []protocol.PackedFile
	for index, releaseID := range []string{"unsigned", "first", "second", "first"} {
		command := l.NewRegisterCommand(newManifest(releaseID))
		command.FileIndex = index
		block = append(block, ledger.BlockEntry{Node: ledgertest.StorageNode.Name, Registration: &command})
		files = append(files, protocol.PackedFile{FileDigest: ledgertest.MakeDigest(index), FileSize: int64(index + 1)})
	}
	block[0].Registration.Manifest.Signature = block[1].Registration.Manifest.Signature
	stripe := block[0].Registration.Layout
	stripe.FileSize, stripe.Options = 10, protocol.LayoutOptions{CompressedSize: 10, PackedFiles: files}
	for _, entry := range block {
		entry.Registration.Layout = stripe
	}
	block.OmitRepeatedLayouts()
	require.Empty(t, block[1].Registration.Layout.Nodes)

	results := ledgertest.MustExecute(l, ledgertest.Coordinator, block)
	require.Error(t, results[0].Err)
	for index, fileIndex := range map[int]int{1: 1, 2: 2, 3: 1} {
		require.NoError(t, results[index].Err)
		require.Equal(t, files[fileIndex].FileDigest, results[index].Release.FileDigest)
		require.Equal(t, files[fileIndex].FileSize, results[index].Release.FileSize)
		require.Equal(t, index != fileIndex, results[index].IsRepeat)
	}
	_, err := ledgertest.Execute(
		ledgertest.NewLedgerAtVersion(protocol.ClusterVersion4, 7, true), ledgertest.Coordinator, block[:1])
	require.ErrorContains(t, err, "cluster version 5")
}
