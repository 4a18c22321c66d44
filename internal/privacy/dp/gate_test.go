package dp

import (
	"math"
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

// The loss of a draw is largest near even odds, and its bound must hold at every order that a cap can have.
func TestDrawCostBoundsTheDivergenceAtEveryOrder(t *testing.T) {
	for _, scale := range []int{3, 11, 70, 592} {
		accountant, err := NewGatedAccountant(budget.Budget{MicroEpsilon: 10e6, PicoDelta: 1000}, GateDraws{scale: 1})
		require.NoError(t, err)
		paidRho, largestRho := newTestAccountant(t, 10).Rho()-accountant.Rho(), 0.0
		for _, order := range []float64{1.01, 2, 4.4, 35, 300} {
			for logOdds := -20.0; logOdds <= 20; logOdds += 0.05 {
				moment := 0.0
				for _, sign := range []float64{-1, 1} {
					neighborLogOdds := logOdds + 1/float64(scale)
					moment += math.Exp(
						(order-1)*math.Log1p(math.Exp(sign*neighborLogOdds)) - order*math.Log1p(math.Exp(sign*logOdds)))
				}
				largestRho = max(largestRho, math.Log(moment)/(order-1)/order)
			}
		}
		require.LessOrEqual(t, largestRho, paidRho, scale)
		require.Greater(t, largestRho, 0.95*paidRho, scale)
	}
}

func TestGatedFitPaysForEveryDraw(t *testing.T) {
	cost := budget.DefaultCost
	scale := NewGate(cost).Scale
	for _, draws := range []GateDraws{{scale: 1}, {scale: 250}, {scale: 3, 25: 6, 600: 1000}} {
		accountant, err := NewGatedAccountant(cost, draws)
		require.NoError(t, err)
		accountant.ReleaseVector("sum", []int64{1}, 1<<20, 1)
		rho := sumRecordedRho(accountant.Records())
		require.LessOrEqual(t, rho, newTestAccountant(t, 1).Rho())
		require.InEpsilon(t, newTestAccountant(t, 1).Rho(), rho, 1e-4)
	}
	_, err := NewGatedAccountant(cost, GateDraws{scale: 400})
	require.ErrorContains(t, err, "400 input checks since the last fit; fit once with --epsilon 2,")
}

func TestEveryFitCanPayForItsOwnDraw(t *testing.T) {
	for _, epsilon := range []float64{1e-6, 0.001, 0.1, 1, 10, 100, 1e6} {
		for _, delta := range []float64{1e-12, 1e-9, 1e-5, 0.1} {
			cost, err := budget.New(epsilon, delta)
			require.NoError(t, err)
			_, err = NewGatedAccountant(cost, GateDraws{NewGate(cost).Scale: 1})
			require.NoError(t, err, cost)
		}
	}
}
