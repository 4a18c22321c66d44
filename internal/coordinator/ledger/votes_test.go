package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/format/check"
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
		direct.recordVotes(state, outcome)
		logged.recordVotes(state, outcome)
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
