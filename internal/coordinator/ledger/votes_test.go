package ledger

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

func TestVoteLogGivesTheRecordsOfTheEarlierClusterVersion(t *testing.T) {
	direct := &transaction{ReadWriter: kv.NewMemory()}
	logged := &transaction{ReadWriter: kv.NewMemory()}
	policy := &protocol.Policy{ReferenceThresholds: []float64{1}}
	names := []string{"a", "b", strings.Repeat("c", 200), "d", "e"}
	const upgradeCount = 10
	for count := range upgradeCount + 2*maxVoteLogLength + 20 {
		if count == upgradeCount {
			clusterVersion.set(logged, protocol.ClusterVersion3)
		}
		state := &panel.State{Submission: new(protocol.Submission), Policy: policy}
		for index, name := range names[:1+count%len(names)] {
			statistics := check.Statistics{float64((count + index) % 3)}
			state.Scores = append(state.Scores, protocol.ScoreRecord{Validator: name, Statistics: statistics})
		}
		outcome := protocol.StateAccepted
		if count%7 == 0 {
			outcome = protocol.StateRejected
		}
		direct.recordVotes(state, outcome, tallyVotes(state, outcome))
		logged.recordVotes(state, outcome, tallyVotes(state, outcome))
		if voteLogLength.get(logged) > 2 && count%500 != 0 {
			continue
		}
		getRecord := newVotingRecordReader(logged)
		for _, name := range names {
			expected, _ := votingRecords.get(direct, name)
			require.Equal(t, expected, getRecord(name))
		}
	}
	require.Len(t, votePages.listKeys(logged), 2)
}

func TestDissentsCountEachGeneratorOnce(t *testing.T) {
	tx := &transaction{ReadWriter: kv.NewMemory()}
	recordVerdicts := func(generator byte, outcome protocol.ReleaseState) {
		state := &panel.State{
			Submission: new(protocol.Submission), Policy: &protocol.Policy{ReferenceThresholds: []float64{1}},
			Scores: []protocol.ScoreRecord{
				{Validator: "passing", Statistics: check.Statistics{0}},
				{Validator: "failing", Statistics: check.Statistics{2}},
			},
		}
		state.Manifest.GeneratorID[0] = generator
		for range 11 {
			tx.recordVotes(state, outcome, tallyVotes(state, outcome))
		}
	}
	clusterVersion.set(tx, protocol.ClusterVersion4)
	recordVerdicts(1, protocol.StateRejected)
	require.Empty(t, append(dissents.listKeys(tx), dissentRecords.listKeys(tx)...), "the state hash would change")

	clusterVersion.set(tx, protocol.ClusterVersion5)
	recordVerdicts(1, protocol.StateRejected)
	recordVerdicts(1, protocol.StateAccepted)
	recordVerdicts(2, protocol.StateRejected)
	for validator, expected := range map[string]protocol.DissentRecord{
		"passing": {VouchedGeneratorCount: 2}, "failing": {VetoedGeneratorCount: 1},
	} {
		actual, _ := dissentRecords.get(tx, validator)
		require.Equal(t, expected, actual)
	}
}

func TestJoinedScoresHaveTheEncodingOfTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawNumber := func() uint64 { return 1<<random.IntN(64) - random.Uint64N(2) }
	for range 500 {
		state := &panel.State{Submission: &protocol.Submission{Sequence: drawNumber()}, InvitedCount: random.IntN(300)}
		set := &protocol.ScoreSet{Sequence: state.Sequence, InvitedCount: state.InvitedCount}
		for range random.IntN(30) {
			set.Scores = append(set.Scores, protocol.ScoreRecord{Statistics: check.Statistics{random.Float64()}})
		}
		event := &protocol.Event{
			Index:  drawNumber(),
			TimeMs: int64(drawNumber()) * (1 - 2*random.Int64N(2)),
			Scores: set,
		}
		if random.IntN(2) == 0 {
			event.Verdict = &protocol.Verdict{Sequence: state.Sequence, State: protocol.StateRejected, Reason: "reason"}
		}
		require.Equal(t, codec.Marshal(set), appendScoreSet(nil, state, encodeScores(set.Scores)))
		require.Equal(t, codec.Marshal(event), encodeScoresEvent(event, codec.Marshal(set)))
	}
}
