package dp

import (
	"math"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
)

func TestGateHasLogisticProbabilities(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	const drawCount = 20_000
	gate := Gate{Scale: 10}
	for _, score := range []int{-300, -20, -1, 0, 10, 300} {
		refusalCount := 0.0
		for range drawCount {
			if gate.DrawRefusal(score) {
				refusalCount++
			}
		}
		expected := 1 / (1 + math.Exp(-float64(score)/10))
		require.InDelta(
			t,
			expected,
			refusalCount/drawCount,
			5*math.Sqrt(expected*(1-expected)/drawCount),
			"score %d",
			score,
		)
	}
}

// computeRunMoment returns Σ P^order Q^(1−order) over the number of refusals before a pass, where
// logOdds and neighborLogOdds are those of a refusal under P and Q.
func computeRunMoment(order, logOdds, neighborLogOdds float64) float64 {
	computeLogTerm := func(sign float64) float64 {
		return (order-1)*math.Log1p(math.Exp(sign*neighborLogOdds)) - order*math.Log1p(math.Exp(sign*logOdds))
	}
	return math.Exp(computeLogTerm(1)) / max(0, -math.Expm1(computeLogTerm(-1)))
}

func TestGatedFitPaysForEveryAttempt(t *testing.T) {
	for _, epsilon := range []float64{0.001, 0.1, 1, 10, 100} {
		for _, delta := range []float64{1e-12, 1e-9, 1e-5} {
			cost, err := budget.New(epsilon, delta)
			require.NoError(t, err)
			accountant, err := NewGatedAccountant(cost)
			require.NoError(t, err)
			_, order := computeRho(epsilon, delta/gateMoment)
			moment := 0.0
			scale := float64(NewGate(cost).Scale)
			for logOdds := -30.0; logOdds <= 30; logOdds += 0.05 {
				for _, shift := range []float64{-1, -0.5, 0.5, 1} {
					moment = max(moment, computeRunMoment(order, logOdds, logOdds+shift/scale))
				}
			}
			totalDelta := moment * math.Exp(
				(order-1)*(order*accountant.Rho()-epsilon),
			) * math.Pow(
				1-1/order,
				order,
			) / (order - 1)
			require.LessOrEqual(t, totalDelta, delta, cost)
			require.Greater(t, totalDelta, delta/gateMoment, cost)
		}
	}
}

func TestGatedFitPaysForLessNoisyGates(t *testing.T) {
	cost := budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000}
	higher := budget.Budget{MicroEpsilon: 3e6, PicoDelta: 1000}
	lower := budget.Budget{MicroEpsilon: 1e5, PicoDelta: 1000}
	_, order := computeRho(cost.Epsilon(), cost.Delta()/gateMoment)
	for refusalCount := range 6 {
		accountant, err := NewGatedAccountant(
			cost,
			append(slices.Repeat([]budget.Budget{higher}, refusalCount), cost, lower)...)
		require.NoError(t, err)
		divergence := order*accountant.Rho() + float64(refusalCount)/float64(NewGate(higher).Scale)
		delta := gateMoment * math.Exp((order-1)*(divergence-cost.Epsilon())) * math.Pow(1-1/order, order) / (order - 1)
		require.LessOrEqual(t, delta, cost.Delta())
		require.Greater(t, delta, 0.99*cost.Delta())
	}
	_, err := NewGatedAccountant(cost, slices.Repeat([]budget.Budget{higher}, 50)...)
	require.ErrorContains(t, err, "--epsilon 3 --delta 1e-09")
}
