package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

var startTime = time.Unix(1_800_000_000, 0)

func newPolicy(siteCount int) *protocol.Policy {
	return &protocol.Policy{
		Validators:          makeValidators(siteCount),
		ColluderCount:       panel.GetDefaultColluderCount(siteCount),
		ReferenceThresholds: []float64{1},
	}
}

func newTestState(policy *protocol.Policy, publisher string, sequence uint64) panel.State {
	return panel.State{Policy: policy, Submission: &protocol.Submission{
		Sequence: sequence, Manifest: protocol.Manifest{Site: publisher}, Seed: digest.Sum(fmt.Append(nil, sequence)),
	}}
}

func newScore(validator string, isPassing bool) protocol.ScoreRecord {
	if isPassing {
		return protocol.ScoreRecord{Validator: validator, Statistics: check.Statistics{1}}
	}
	return protocol.ScoreRecord{Validator: validator, Statistics: check.Statistics{1.01}}
}

// recordingScheduler records the outputs of a Scheduler.
type recordingScheduler struct {
	*Scheduler
	invited []string
	commits []protocol.ScoreSet
}

func newRecordingScheduler(now time.Time) *recordingScheduler {
	r := new(recordingScheduler)
	r.Scheduler = NewScheduler(Hooks{
		NotifyValidator: func(name string) { r.invited = append(r.invited, name) },
		CommitScores:    func(scores protocol.ScoreSet) { r.commits = append(r.commits, scores) },
	}, now)
	return r
}

func TestUnanimousPanelCommitsOnce(t *testing.T) {
	s := newRecordingScheduler(startTime)
	state := newTestState(newPolicy(60), "site-000", 1)
	s.UpdatePanel(state, nil, startTime)
	order := state.ListValidators(7)
	require.Equal(t, order[:6], s.invited)
	require.NotNil(t, s.TakeAssignment(order[0], func(uint64) bool { return false }, startTime))
	require.Nil(t, s.TakeAssignment(order[0], func(sequence uint64) bool { return sequence == 1 }, startTime))

	s.AddScore(1, newScore(order[6], true), startTime)
	for _, name := range order[:6] {
		require.Empty(t, s.commits)
		s.AddScore(1, newScore(name, true), startTime)
		s.AddScore(1, newScore(name, false), startTime)
	}
	require.Len(t, s.commits, 1)
	require.Len(t, s.commits[0].Scores, 6)
}

func TestFailingScoreIsCommittedAndWidensThePanel(t *testing.T) {
	s := newRecordingScheduler(startTime)
	s.UpdatePanel(newTestState(newPolicy(60), "site-000", 1), nil, startTime)
	failure := newScore(s.invited[0], false)
	s.AddScore(1, failure, startTime)
	expected := protocol.ScoreSet{Sequence: 1, InvitedCount: 7, Scores: []protocol.ScoreRecord{failure}}
	require.Equal(t, []protocol.ScoreSet{expected}, s.commits)
	require.Len(t, s.invited, 7)
	for _, name := range s.invited[1:7] {
		s.AddScore(1, newScore(name, true), startTime)
	}
	require.Len(t, s.commits, 1)
	s.AddScore(1, newScore(s.invited[7], true), startTime)
	s.runTicks(startTime, time.Minute)
	require.Len(t, s.commits, 2)
	require.Len(t, s.commits[1].Scores, 8)
	require.Contains(t, s.commits[1].Scores, failure)
}

func TestLaterFailingScoreIsCommittedAtOnce(t *testing.T) {
	s := newRecordingScheduler(startTime)
	s.UpdatePanel(newTestState(newPolicy(60), "site-000", 1), nil, startTime)
	failures := []protocol.ScoreRecord{newScore(s.invited[0], false), newScore(s.invited[1], false)}
	for _, failure := range failures {
		s.AddScore(1, failure, startTime)
	}
	require.Len(t, s.commits, 2)
	require.ElementsMatch(t, failures, s.commits[1].Scores)
}

func TestOfflineValidatorIsInvitedWithAHedge(t *testing.T) {
	s := newRecordingScheduler(startTime)
	state := newTestState(newPolicy(60), "site-000", 1)
	now := startTime
	for ; now.Sub(startTime) <= OfflineTimeout; now = now.Add(TickInterval) {
		s.CheckTimeouts(now)
	}
	for _, name := range state.ListValidators(59)[1:] {
		s.RecordContact(name, now)
	}
	s.UpdatePanel(state, nil, now)
	require.Equal(t, state.ListValidators(7), s.invited)
}

func TestStalledNodePresumesValidatorsOnline(t *testing.T) {
	s := newRecordingScheduler(startTime)
	now := startTime.Add(time.Minute)
	s.CheckTimeouts(now)
	s.UpdatePanel(newTestState(newPolicy(60), "site-000", 1), nil, now)
	require.Len(t, s.invited, 6)
}

func TestDisconnectedValidatorIsHedgedAtOnce(t *testing.T) {
	s := newRecordingScheduler(startTime)
	state := newTestState(newPolicy(60), "site-000", 1)
	s.RecordDisconnect(state.ListValidators(1)[0])
	s.UpdatePanel(state, nil, startTime)
	require.Equal(t, state.ListValidators(7), s.invited)
}

func TestReusedSequenceReplacesItsPanel(t *testing.T) {
	s := newRecordingScheduler(startTime)
	lost := newTestState(newPolicy(6), "site-000", 1)
	s.UpdatePanel(lost, nil, startTime)
	takeAssignment := func() *Assignment {
		return s.TakeAssignment("site-001", func(uint64) bool { return false }, startTime)
	}
	old := takeAssignment()
	restored := newTestState(lost.Policy, "site-000", 2)
	restored.Sequence = 1
	s.UpdatePanel(restored, nil, startTime)
	require.False(t, s.NeedsScore("site-001", old))
	require.Equal(t, restored.Seed, takeAssignment().Seed)
}

// A validator that lies, or has restarted, can give each node another score.
func TestCommittedScoreReplacesTheOneThatThisNodeReceived(t *testing.T) {
	s := newRecordingScheduler(startTime)
	committed := newTestState(newPolicy(60), "site-000", 1)
	s.UpdatePanel(committed, nil, startTime)
	order := committed.ListValidators(8)
	commitScores := func(scores protocol.ScoreSet) {
		_, err := committed.AddScores(
			&scores,
			committed.ListValidators,
			func(protocol.Signed[protocol.Score]) error { return nil },
		)
		require.NoError(t, err)
	}
	commitScores(
		protocol.ScoreSet{Sequence: 1, InvitedCount: 6, Scores: []protocol.ScoreRecord{newScore(order[0], false)}},
	)
	for _, name := range order[:6] {
		s.AddScore(1, newScore(name, true), startTime)
	}
	commitScores(s.commits[0])
	require.Equal(t, protocol.StatePending, committed.DecideState())

	s.UpdatePanel(committed, nil, startTime)
	for _, name := range order[6:] {
		s.AddScore(1, newScore(name, true), startTime)
	}
	commitScores(s.commits[len(s.commits)-1])
	require.Equal(t, protocol.StateAccepted, committed.DecideState())
}

func makeValidators(siteCount int) []string {
	validators := make([]string, siteCount)
	for index := range validators {
		validators[index] = fmt.Sprintf("site-%03d", index)
	}
	return validators
}

func TestValidatorThatIsSlowOnOneTableIsHedgedOnAnother(t *testing.T) {
	s := newRecordingScheduler(startTime)
	summary := []byte{1}
	state := newTestState(newPolicy(60), "site-000", 1)
	s.UpdatePanel(state, summary, startTime)
	order := state.ListValidators(7)
	for _, name := range order[:6] {
		s.TakeAssignment(name, func(uint64) bool { return false }, startTime)
	}
	for _, name := range order[1:6] {
		s.AddScore(1, newScore(name, true), startTime.Add(time.Millisecond))
	}
	now := startTime.Add(minSummaryTimeout + time.Millisecond)
	s.CheckTimeouts(now)
	require.Equal(t, order, s.invited)

	other := newTestState(state.Policy, "site-000", 1)
	other.Sequence = 2
	other.Manifest.Table = "other"
	s.invited = nil
	s.UpdatePanel(other, summary, now)
	require.Equal(t, order, s.invited)
}

// runTicks calls CheckTimeouts from start for duration, and returns the end time.
func (r *recordingScheduler) runTicks(start time.Time, duration time.Duration) time.Time {
	for elapsed := TickInterval; elapsed <= duration; elapsed += TickInterval {
		r.CheckTimeouts(start.Add(elapsed))
	}
	return start.Add(duration)
}

func TestStalledPanelCommitsOnlyAfterNewScores(t *testing.T) {
	s := newRecordingScheduler(startTime)
	state := newTestState(newPolicy(6), "site-000", 1)
	order := state.ListValidators(5)
	s.UpdatePanel(state, nil, startTime)
	now := s.runTicks(startTime, time.Minute)
	for _, name := range order[:3] {
		s.AddScore(1, newScore(name, true), now)
		now = s.runTicks(now, time.Second)
	}
	require.Empty(t, s.commits)
	now = s.runTicks(now, time.Minute)
	require.Len(t, s.commits, 1)
	require.Len(t, s.commits[0].Scores, 3)
	require.Equal(t, 5, s.commits[0].InvitedCount)

	state.InvitedCount, state.Scores = 5, s.commits[0].Scores
	s.commits = nil
	for _, node := range []*recordingScheduler{s, newRecordingScheduler(now)} {
		node.UpdatePanel(state, nil, now)
		node.AddScore(1, newScore(order[0], true), now)
		scoreTime := node.runTicks(now, time.Minute)
		require.Empty(t, node.commits)
		node.AddScore(1, newScore(order[3], true), scoreTime)
		node.runTicks(scoreTime, time.Minute)
		require.Len(t, node.commits, 1)
		require.Len(t, node.commits[0].Scores, 4)
	}
}

func TestLateValidatorWithoutASpareCausesNoExtraCommit(t *testing.T) {
	s := newRecordingScheduler(startTime)
	state := newTestState(newPolicy(6), "site-000", 1)
	order := state.ListValidators(5)
	s.UpdatePanel(state, nil, startTime)
	for _, name := range order[:4] {
		s.AddScore(1, newScore(name, true), startTime)
	}
	now := s.runTicks(startTime, 2*time.Second)
	_, stalled := s.ListPanels()
	require.Len(t, stalled, 1)
	s.AddScore(1, newScore(order[4], true), now)
	s.runTicks(now, time.Minute)
	require.Len(t, s.commits, 1)
	require.Len(t, s.commits[0].Scores, 5)
}

func TestQuietValidatorIsNotSkipped(t *testing.T) {
	s := newRecordingScheduler(startTime)
	state := newTestState(newPolicy(60), "site-000", 1)
	now := startTime
	for ; now.Sub(startTime) <= 2*OfflineTimeout; now = now.Add(IdleTickInterval) {
		s.CheckTimeouts(now)
	}
	for _, name := range state.ListValidators(59) {
		s.AllowSilence(name, now.Add(time.Second))
	}
	s.UpdatePanel(state, nil, now)
	require.Len(t, s.invited, 6)
}
