package dp

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
)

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
