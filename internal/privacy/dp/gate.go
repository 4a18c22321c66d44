package dp

import (
	"fmt"
	"math"

	"cirrus.example/cirrus/internal/format/budget"
)

// gateMoment bounds the factor by which a gate raises the Rényi moment of the fit that follows it,
// and so that fit's delta. See journal/input-gate.md.
const gateMoment = 1.25

// maxRefusalShare bounds the part of a fit's rho that pays for the refusals of less noisy gates.
const maxRefusalShare = 0.5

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

// NewGatedAccountant is NewAccountant for a fit that has passed NewGate(b). earlierBudgets holds the valid
// budget of each gate that has drawn since the last such fit.
func NewGatedAccountant(b budget.Budget, earlierBudgets ...budget.Budget) (*Accountant, error) {
	accountant, err := newAccountant(b, gateMoment)
	if err != nil {
		return nil, err
	}
	// gateMoment covers the gates that are at least as noisy. A draw of any other is (1/Scale)-DP, which adds
	// at most that to the Rényi divergence order·rho.
	scale := NewGate(b).Scale
	unpaidEpsilon := 0.0
	covering, minScale := b, scale
	for _, earlier := range earlierBudgets {
		earlierScale := NewGate(earlier).Scale
		if earlierScale < scale {
			unpaidEpsilon += 1 / float64(earlierScale)
		}
		if earlierScale < minScale {
			covering, minScale = earlier, earlierScale
		}
	}
	_, order := computeRho(b.Epsilon(), b.Delta()/gateMoment)
	unpaidRho := unpaidEpsilon / order / roundingMargin
	if unpaidRho > maxRefusalShare*accountant.rho {
		return nil, fmt.Errorf("a fit at epsilon %g cannot pay for the refused input checks at a higher epsilon; "+
			"fit once with --epsilon %g --delta %g, which covers them all", b.Epsilon(), covering.Epsilon(), covering.Delta())
	}
	accountant.rho -= unpaidRho
	return accountant, nil
}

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
