package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// scoreUpdate is all that follows from a panel and a set of scores alone. A Prefetcher computes it from the panel that
// it expects, so the goroutine that applies commands reads no score. It is immutable.
type scoreUpdate struct {
	previous, next *decodedPanel
	// encodedAdditions is the protocol.ScoreSet of the new scores, or nil without any.
	encodedAdditions []byte
	outcome          protocol.ReleaseState
	// spareCount is set if the outcome is pending, and votes otherwise.
	spareCount int
	votes      voteTally
}

// computeScoreUpdate takes only the encodings and the order of validators from prepared.
func computeScoreUpdate(
	previous *decodedPanel, set *protocol.ScoreSet, prepared *preparedEntry,
	verifyScore func(protocol.Signed[protocol.Score]) error,
) (*scoreUpdate, error) {
	next := new(*previous)
	update := &scoreUpdate{previous: previous, next: next}
	listValidators := func(count int) []string { return prepared.listValidators(&previous.state, count) }
	added, err := next.state.AddScores(set, listValidators, verifyScore)
	if err != nil || len(added) == 0 {
		return update, err
	}
	next.encodedScores = slices.Grow(slices.Clip(previous.encodedScores), len(added))
	encodedSet := prepared.encodedScores
	if len(encodedSet) != len(set.Scores) {
		encodedSet = encodeScores(set.Scores)
	}
	// added is in the order of set, and has the first score of each validator.
	index := 0
	for _, score := range added {
		for set.Scores[index].Validator != score.Validator {
			index++
		}
		next.encodedScores = append(next.encodedScores, encodedSet[index])
	}
	update.encodedAdditions = appendScoreSet(nil, &next.state, next.encodedScores[len(previous.encodedScores):])
	if update.outcome = next.state.DecideState(); update.outcome == protocol.StatePending {
		next.records.pending = appendScoreSet(nil, &next.state, next.encodedScores)
		update.spareCount = next.state.CountSpareValidators()
	} else {
		update.votes = tallyVotes(&next.state, update.outcome)
	}
	return update, nil
}

// getScoreUpdate uses the prepared update only if that is of the same panel, and the signatures are valid for it.
func (tx *transaction) getScoreUpdate(decoded *decodedPanel, set *protocol.ScoreSet) (*scoreUpdate, error) {
	if update := tx.prepared.scoreUpdate; update != nil && update.previous == decoded &&
		tx.prepared.isVerified(decoded.state.Manifest.ContentDigest) {
		return update, nil
	}
	return computeScoreUpdate(decoded, set, &tx.prepared, func(score protocol.Signed[protocol.Score]) error {
		return verifySignature(tx, score.Statement.Validator, score.Statement.ContentDigest, score)
	})
}
