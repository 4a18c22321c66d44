package dp

import (
	"math"
	"sync"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/budget"
)

func newTestAccountant(t *testing.T, epsilon float64) *Accountant {
	cost, err := budget.New(epsilon, budget.DefaultDelta)
	require.NoError(t, err)
	accountant, err := NewAccountant(cost)
	require.NoError(t, err)
	return accountant
}

func sumRecordedRho(records []Record) (rho float64) {
	for _, record := range records {
		cost := 0.0
		switch record.Mechanism {
		case MechanismGate:
			cost = float64(record.Count) / math.Pow(float64(record.Scale), 2) / 8
		case MechanismGaussian:
			cost = math.Pow(float64(record.Sensitivity)/float64(record.Scale), 2) / 2
		}
		for _, part := range record.Parts {
			cost = max(cost, sumRecordedRho(part))
		}
		rho += cost
	}
	return rho
}

func TestRhoMatchesKnownValues(t *testing.T) {
	for epsilon, expected := range map[float64]float64{0.3: 0.001477, 1: 0.01497, 3: 0.1206, 10: 1.091} {
		require.InEpsilon(t, expected, newTestAccountant(t, epsilon).Rho(), 1e-3)
	}
	_, err := NewAccountant(budget.Budget{})
	require.ErrorContains(t, err, "epsilon is 0")
}

func TestRecordsAccountForTheWholeBudget(t *testing.T) {
	accountant := newTestAccountant(t, 1)
	accountant.ReleaseVector("counts", []int64{1, 2}, 4096, 0.1)
	var workers sync.WaitGroup
	for _, part := range accountant.Partition("parts", 3, 0.9) {
		for range 7 {
			workers.Go(func() { part.Split("child", 1.0/7).ReleaseVector("sum", []int64{0}, 1<<34, 1) })
		}
	}
	workers.Wait()
	rho := sumRecordedRho(accountant.Records())
	require.LessOrEqual(t, rho, accountant.Rho())
	require.InEpsilon(t, accountant.Rho(), rho, 1e-4)
}

func TestInvalidReleasePanicsAndSpendsNothing(t *testing.T) {
	accountant := newTestAccountant(t, 1)
	accountant.Split("first", 0.75)
	for _, share := range []float64{0.250001, 0, -0.1, math.NaN(), math.Inf(1)} {
		require.Panics(t, func() { accountant.ReleaseVector("sum", []int64{1}, 1, share) }, "share %g", share)
		require.Panics(t, func() { accountant.Split("child", share) }, "share %g", share)
	}
	require.Panics(t, func() { accountant.ReleaseVector("sum", []int64{1}, 0, 0.1) })
	require.Equal(t, 0.25, accountant.RemainingShare())
	require.Len(t, accountant.Records(), 1)
}

func TestReleaseVectorAddsTheRecordedNoise(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	accountant := newTestAccountant(t, 1)
	values := make([]int64, 100_000)
	first := accountant.ReleaseVector("first", values, 1<<24, 0.5)
	second := accountant.ReleaseVector("second", values, 1<<24, 0.5)
	require.Equal(t, float64(accountant.Records()[0].Scale), first.Sigma)
	// Each tolerance is five standard errors.
	require.InEpsilon(t, first.Sigma, stat.StdDev(first.Values, nil), 5/math.Sqrt(200_000))
	require.InDelta(t, 0, stat.Correlation(first.Values, second.Values, nil), 5/math.Sqrt(100_000))
}

func TestReleaseAboveMaxScaleIgnoresItsInput(t *testing.T) {
	noisy := newTestAccountant(t, 1e-6).ReleaseVector("sum", []int64{12345}, 1<<40, 0.001)
	require.Equal(t, []float64{0}, noisy.Values)
	require.Greater(t, noisy.Sigma, float64(maxScale))
}
