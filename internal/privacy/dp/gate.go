package dp

import (
	"math"

	"cirrus.example/cirrus/internal/format/budget"
)

// gateMoment bounds the factor by which a gate raises the Rényi moment of the fit that follows it,
// and so that fit's delta. See journal/input-gate.md.
const gateMoment = 1.25

// Gate refuses a fit at random, more often for a higher private score. The accountant from
// NewGatedAccountant pays for one pass and for any number of refusals before it.
type Gate struct {
	// Scale is the increase of the score that raises the log odds of a refusal by 1.
	Scale int
}

// NewGate returns the gate for a fit with the valid budget b.
func NewGate(b budget.Budget) Gate {
	_, order := computeRho(b.Epsilon(), b.Delta()/gateMoment)
	return Gate{Scale: int(math.Ceil(2 * order))}
}

// NewGatedAccountant is NewAccountant for a fit that has passed NewGate(b).
func NewGatedAccountant(b budget.Budget) (*Accountant, error) { return newAccountant(b, gateMoment) }

// DrawRefusal returns true with log odds score/Scale. One patient must change score by at most 1.
func (g Gate) DrawRefusal(score int) bool {
	source := newSampler()
	// Each round returns the exact result with weight 1, and its opposite with weight exp(−|log odds|).
	for source.drawBernoulli(1, 2) {
		if source.drawExpBernoulli(uint64(max(score, -score)), uint64(g.Scale)) {
			return score <= 0
		}
	}
	return score > 0
}
