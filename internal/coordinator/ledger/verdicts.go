package ledger

import (
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// RecordScores adds signed scores to a pending release and returns its state. The command
// carries no verdict: every replica derives it from the scores.
type RecordScores protocol.ScoreSet

func (c RecordScores) apply(tx *transaction) (protocol.ReleaseState, error) {
	state, isPending := GetPanel(tx, c.Sequence)
	if !isPending {
		record, isFound := releases.get(tx, encodeAscending(c.Sequence))
		if !isFound {
			return "", protocol.NewError(protocol.CodeNotFound, "release %d is not registered", c.Sequence)
		}
		return record.Verdict.State, nil
	}
	added, err := state.AddScores((*protocol.ScoreSet)(&c), func(score protocol.Signed[protocol.Score]) error {
		return verifySignature(tx, score.Statement.Validator, score.Statement.ContentDigest, score)
	})
	if err != nil || len(added) == 0 {
		return protocol.StatePending, err
	}
	event := &protocol.Event{
		Scores: &protocol.ScoreSet{Sequence: c.Sequence, InvitedCount: state.InvitedCount, Scores: added},
	}
	outcome := state.DecideState()
	switch outcome {
	case protocol.StatePending:
		// Split scores can use up what remains of a roster.
		if hasLostQuorum(tx, &state) {
			tx.appendEvent(event)
			tx.appendEvent(&protocol.Event{Verdict: tx.cancelRelease(&state, lostQuorumReason)})
			return protocol.StateRejected, nil
		}
		tx.savePanel(&state)
	case protocol.StateCalibrated:
		tx.saveCalibration(&state)
		event.Verdict = tx.finishRelease(&state, outcome, "")
	case protocol.StateAccepted:
		tx.recordVotes(&state, outcome)
		event.Verdict = tx.finishRelease(&state, outcome, "")
	case protocol.StateRejected:
		tx.recordVotes(&state, outcome)
		table, _ := tables.get(tx, state.Manifest.Table)
		event.Verdict = tx.finishRelease(
			&state,
			outcome,
			describeFailure(table.ReferenceChecks[findMostFailedCheck(&state)]),
		)
	}
	tx.appendEvent(event)
	return outcome, nil
}

// findMostFailedCheck returns the index of the check that the most validators failed.
func findMostFailedCheck(state *panel.State) int {
	failCounts := make([]int, len(state.Policy.ReferenceThresholds))
	for _, score := range state.Scores {
		for index, threshold := range state.Policy.ReferenceThresholds {
			if score.Statistics[index] > threshold {
				failCounts[index]++
			}
		}
	}
	return slices.Index(failCounts, slices.Max(failCounts))
}

// describeFailure contains no statistic, because a publisher must not learn its scores.
func describeFailure(failed check.Check) string {
	return fmt.Sprintf("check %s failed: %s", failed.Name, failed.Advice)
}

// finishRelease makes outcome final, and appends an accepted release to the pool log. The
// caller puts the verdict in an event.
func (tx *transaction) finishRelease(
	state *panel.State,
	outcome protocol.ReleaseState,
	reason string,
) *protocol.Verdict {
	manifest := &state.Manifest
	verdict := protocol.Verdict{Sequence: state.Sequence, State: outcome, Reason: reason}
	if outcome == protocol.StateAccepted {
		generator, _ := getArtifact(tx, manifest.Site, manifest.GeneratorID)
		verdict.Version = tx.appendEntry(state.NewEntry(generator.Cost, tx.timeMs))
	}
	return tx.recordVerdict(state, verdict, false)
}

// recordVerdict stores verdict. isCancelled marks a rejection that no check caused, which is no penalty.
func (tx *transaction) recordVerdict(state *panel.State, verdict protocol.Verdict, isCancelled bool) *protocol.Verdict {
	manifest := &state.Manifest
	key := encodeAscending(state.Sequence)
	outcome := verdict.State
	if outcome == protocol.StateRejected {
		rejectedReleases.set(tx, encodeDescending(state.Sequence), state.Sequence)
	}
	releases.update(tx, key, func(record *releaseRecord) { record.Verdict = verdict })
	pendingPanels.delete(tx, key)
	accounts.update(tx, manifest.Site, func(account *accountRecord) {
		account.AddVerdict(manifest, outcome)
		if !isCancelled || !HasClusterVersion(tx, protocol.ClusterVersion4) {
			account.Penalty.addVerdict(outcome)
		}
	})
	tableStates.update(tx, manifest.Table, func(table *tableState) { table.AddVerdict(manifest, outcome) })
	tx.result.Decided = append(tx.result.Decided, newRelease(state.Submission, state.TimeMs, verdict))
	return &verdict
}
