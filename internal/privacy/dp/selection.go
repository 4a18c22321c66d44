package dp

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
)

// Ranking holds private scores in descending order, for repeated selection.
type Ranking struct{ entries []rankingEntry }

type rankingEntry struct {
	index int
	score int64
}

// NewRanking ranks a public list of candidates by their private scores.
func NewRanking(scores []int64) Ranking {
	entries := make([]rankingEntry, len(scores))
	for index, score := range scores {
		entries[index] = rankingEntry{index, score}
	}
	slices.SortFunc(entries, func(a, b rankingEntry) int { return cmp.Compare(b.score, a.score) })
	return Ranking{entries}
}

// findBestEligible returns the position of the first eligible entry, or -1. It tests entries in
// growing chunks on all cores, because a full model makes long runs of candidates ineligible.
func (r Ranking) findBestEligible(isEligible func(index int) bool) int {
	const maxChunkSize = 256
	for start := 0; start < len(r.entries); {
		answers := make([]bool, min(1+start/8, maxChunkSize, len(r.entries)-start))
		parallel.RunTasks(
			len(answers),
			func(offset int) { answers[offset] = isEligible(r.entries[start+offset].index) },
		)
		if offset := slices.Index(answers, true); offset >= 0 {
			return start + offset
		}
		start += len(answers)
	}
	return -1
}

// SelectIndex is the exponential mechanism: it returns an eligible index i with probability
// proportional to exp(scores[i] / scale), or -1 if none is eligible.
//
// Adding or removing one patient must move each score by at most sensitivity. The mechanism then
// has bounded range epsilon = 2 sensitivity / scale, which implies epsilon²/8-zCDP (Cesar and
// Rogers, 2021). isEligible is called lazily, in an order that is private: its answers must depend
// only on released values, and never on earlier calls. Calls for distinct indexes may be concurrent.
func (a *Accountant) SelectIndex(
	name string, ranking Ranking, isEligible func(index int) bool, sensitivity int64, share float64,
) int {
	scale := a.chargeScale(name, MechanismExponential, sensitivity, share)
	best := ranking.findBestEligible(isEligible)
	if best < 0 {
		return -1
	}
	source := newSampler()
	entries := ranking.entries[best:]
	for {
		entry := entries[source.IntN(len(entries))]
		isAccepted := scale == 0 || source.drawExpBernoulli(uint64(entries[0].score-entry.score), scale)
		if isAccepted && isEligible(entry.index) {
			return entry.index
		}
	}
}
