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
	decoded := tx.loadDecodedPanel(c.Sequence)
	if decoded == nil {
		record, isFound := releases.get(tx, encodeAscending(c.Sequence))
		if !isFound {
			return "", protocol.NewError(protocol.CodeNotFound, "release %d is not registered", c.Sequence)
		}
		return record.Verdict.State, nil
	}
	update, err := tx.getScoreUpdate(decoded, (*protocol.ScoreSet)(&c))
	if err != nil || update.encodedAdditions == nil {
		return protocol.StatePending, err
	}
	state, outcome, event := &update.next.state, update.outcome, new(protocol.Event)
	encodeEvent := func() []byte { return encodeScoresEvent(event, update.encodedAdditions) }
	switch outcome {
	case protocol.StatePending:
		// Split scores can use up what remains of a roster.
		if tx.hasLostQuorum(state, update.spareCount) {
			tx.appendEncodedEvent(event, encodeEvent)
			tx.appendEvent(&protocol.Event{Verdict: tx.cancelRelease(state, lostQuorumReason)})
			return protocol.StateRejected, nil
		}
		tx.savePanel(update.next)
	case protocol.StateCalibrated:
		tx.saveCalibration(state)
		event.Verdict = tx.finishRelease(state, outcome, "")
	case protocol.StateAccepted:
		tx.recordVotes(state, outcome, update.votes)
		event.Verdict = tx.finishRelease(state, outcome, "")
	case protocol.StateRejected:
		tx.recordVotes(state, outcome, update.votes)
		table, _ := tables.getShared(tx, state.Manifest.Table)
		event.Verdict = tx.finishRelease(
			state,
			outcome,
			describeFailure(table.ReferenceChecks[findMostFailedCheck(state)]),
		)
	}
	tx.appendEncodedEvent(event, encodeEvent)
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
	account, _ := accounts.getShared(tx, manifest.Site)
	account.AddVerdict(manifest, outcome)
	if !isCancelled || !HasClusterVersion(tx, protocol.ClusterVersion4) {
		account.Penalty.addVerdict(outcome)
	}
	accounts.set(tx, manifest.Site, account)
	tableStates.update(tx, manifest.Table, func(table *tableState) { table.AddVerdict(manifest, outcome) })
	tx.result.Decided = append(tx.result.Decided, newRelease(state.Submission, state.TimeMs, verdict))
	return &verdict
}
