package dp

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/budget"
)

// maxGateShare bounds the part of a fit's rho that pays for the draws of gates.
const maxGateShare = 0.5

// Gate refuses a fit at random, more often for a higher private score. A draw is an exponential mechanism whose
// privacy loss has the range 1/Scale, so it costs 1 / (8 Scale²) in zCDP (Cesar and Rogers, 2021).
type Gate struct {
	// Scale is the increase of the score that raises the log odds of a refusal by 1.
	Scale int
}

// GateDraws maps the Scale of a Gate to its number of draws.
type GateDraws = map[int]int

// NewGate returns the gate for a fit with the valid budget b. At the default delta, a draw costs 0.17% of that fit.
func NewGate(b budget.Budget) Gate {
	_, order := b.ComputeRho()
	return Gate{Scale: int(math.Ceil(2 * order))}
}

// NewGatedAccountant is NewAccountant for a fit that also pays for draws.
func NewGatedAccountant(b budget.Budget, draws GateDraws) (*Accountant, error) {
	accountant, err := NewAccountant(b)
	if err != nil {
		return nil, err
	}
	drawRho, drawCount := 0.0, 0
	for _, scale := range slices.Sorted(maps.Keys(draws)) {
		drawRho += float64(draws[scale]) / (8 * float64(scale) * float64(scale)) / roundingMargin
		drawCount += draws[scale]
		accountant.records = append(accountant.records,
			Record{Name: "input check", Mechanism: MechanismGate, Scale: int64(scale), Count: draws[scale]})
	}
	if drawRho > maxGateShare*accountant.rho {
		return nil, fmt.Errorf("a fit at epsilon %g cannot pay for the %d input checks since the last fit; "+
			"fit once with --epsilon %g, which covers them all", b.Epsilon(), drawCount, findCoveringEpsilon(b, drawRho))
	}
	accountant.rho -= drawRho
	return accountant, nil
}

// findCoveringEpsilon returns a multiple of the epsilon of b that pays for drawRho, and for the fit's own draw.
func findCoveringEpsilon(b budget.Budget, drawRho float64) float64 {
	for step := b.MicroEpsilon; b.Validate() == nil; b.MicroEpsilon += max(step, b.MicroEpsilon/step/8*step) {
		rho, _ := b.ComputeRho()
		if scale := float64(NewGate(b).Scale); drawRho+1/(scale*scale) < maxGateShare*rho {
			break
		}
	}
	return b.Epsilon()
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
