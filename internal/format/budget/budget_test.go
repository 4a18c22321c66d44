package budget

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/codec"
)

var (
	sumCap   = Cap{Budget: Budget{10e6, 100_000}}
	renyiCap = Cap{sumCap.Budget, AccountingRenyi}
)

func drawBudget(random *rand.Rand) Budget {
	return Budget{int64(math.Pow(10, 12*random.Float64())), int64(math.Pow(10, 11*random.Float64()))}
}

func repeatTotal(unit Total, count int) (total Total) {
	for range count {
		total = total.Add(unit)
	}
	return total
}

// searchRho is the search of the releases before 0.7.0.
func searchRho(epsilon, delta float64) (rho, bestOrder float64) {
	for excess := 1e-4; excess < 1e10; excess *= 1.01 {
		order := 1 + excess
		if candidate := (epsilon - math.Log1p(-1/order) + math.Log(delta*order)/excess) / order; candidate > rho {
			rho, bestOrder = candidate, order
		}
	}
	return rho, bestOrder
}

func TestRhoIsValidAndTight(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		value := 1 + random.Int64N(1<<random.IntN(63))
		require.InDelta(t, math.Log(float64(value))*1e12-1, computePicoLog(value), 1.02, value)

		cost := drawBudget(random)
		rho, order := cost.ComputeRho()
		epsilon := order*rho + math.Log1p(-1/order) - math.Log(cost.Delta()*order)/(order-1)
		require.LessOrEqual(t, epsilon, cost.Epsilon()*(1+1e-14), cost)
		expected, _ := searchRho(cost.Epsilon(), cost.Delta())
		require.InEpsilon(t, expected, rho, 1e-3, cost)
		require.GreaterOrEqual(t, float64(NewTotal(cost).PicoRho)*(1+1e-14), rho*1e12, cost)
	}
}

func TestLegacyTotalBoundsGatedAndUngatedFits(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 300 {
		cost := drawBudget(random)
		legacy := NewLegacyTotal(cost).Legacy
		ungatedRho, _ := searchRho(cost.Epsilon(), cost.Delta())
		rho, fitOrder := searchRho(cost.Epsilon(), cost.Delta()/1.25)
		maxOrder := float64(legacy.MaxMicroOrder) / 1e6
		require.LessOrEqual(t, maxOrder, fitOrder, cost)
		for _, order := range []float64{1, maxOrder} {
			bound := (order*float64(legacy.PicoRho) + float64(legacy.PicoOffset)) / 1e12
			require.GreaterOrEqual(t, bound, (order+fitOrder)*rho/2+math.Log(1.25)/(fitOrder-1), cost)
			require.GreaterOrEqual(t, bound, order*ungatedRho, cost)
		}
	}
}

// Totals are replicated state, so these values must never change.
func TestTotalsOfDefaultFits(t *testing.T) {
	fit, legacyFit := NewTotal(DefaultCost), NewLegacyTotal(DefaultCost)
	require.Equal(t, []int64{14972898477, 7636178224, 287212468498, 34296435},
		[]int64{fit.PicoRho, legacyFit.Legacy.PicoRho, legacyFit.Legacy.PicoOffset, legacyFit.Legacy.MaxMicroOrder})
	require.Equal(t, Budget{6_833_351, 100_000}, renyiCap.ComputeSpent(repeatTotal(fit, 41)))
	require.Zero(t, renyiCap.ComputeSpent(Total{}))
	require.Equal(t, []int{10, 90, 1, 45}, []int{
		sumCap.CountRemainingFits(Total{}, DefaultCost), renyiCap.CountRemainingFits(Total{}, DefaultCost),
		sumCap.CountRemainingFits(repeatTotal(legacyFit, 9), DefaultCost),
		renyiCap.CountRemainingFits(repeatTotal(legacyFit, 9), DefaultCost),
	})
}

func TestCapCountsAndCoversAnyTotal(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 300 {
		limit := Cap{drawBudget(random), []Accounting{"", AccountingRenyi}[random.IntN(2)]}
		cost := Budget{max(limit.MicroEpsilon/(1+random.Int64N(20)), 1), max(limit.PicoDelta/(1+random.Int64N(20)), 1)}
		total := []func(Budget) Total{NewTotal, NewLegacyTotal}[random.IntN(2)](cost)
		if count := limit.CountRemainingFits(total, cost); count < 1e5 {
			full := total.Add(repeatTotal(NewTotal(cost), count))
			require.True(t, count == 0 || !full.Exceeds(limit), "%v %v", limit, cost)
			total = full.Add(NewTotal(cost))
			require.True(t, total.Exceeds(limit), "%v %v", limit, cost)
			require.False(t, total.Exceeds(limit.RaiseToCover(total)), "%v %v", limit, cost)
		}
	}
	largest := Budget{1e12, 1e11}
	require.True(
		t,
		repeatTotal(NewTotal(largest).Add(NewLegacyTotal(largest)), 4096).Exceeds(Cap{largest, AccountingRenyi}),
	)
}

func TestLegacyFitOfALowerOrderIsAddedOnTop(t *testing.T) {
	limit, cost := Cap{Budget{2e6, 1}, AccountingRenyi}, Budget{1e6, 1e10}
	spent := limit.ComputeSpent(NewTotal(DefaultCost))
	require.Equal(t, spent.Add(cost), limit.ComputeSpent(NewTotal(DefaultCost).Add(NewLegacyTotal(cost))))
}

func TestSumCapAndBareTotalKeepTheEncodingOfABudget(t *testing.T) {
	expected := codec.Marshal(sumCap.Budget)
	require.Equal(t, expected, codec.Marshal(renyiCap.Replace(Cap{Accounting: AccountingSum})))
	require.Equal(t, expected, codec.Marshal(renyiCap.Min(sumCap)))
	require.Equal(t, expected, codec.Marshal(Total{Budget: sumCap.Budget}))
}

// A fit pays for input checks that precede the choice of its budget, so the rule sum relies on the filter too.
func TestSumCapImpliesTheZCDPFilter(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 0))
	for range 500 {
		first, second := drawBudget(random), drawBudget(random)
		if sum := first.Add(second); sum.Validate() == nil {
			firstRho, _ := first.ComputeRho()
			secondRho, _ := second.ComputeRho()
			sumRho, _ := sum.ComputeRho()
			require.LessOrEqual(t, firstRho+secondRho, sumRho, "%v and %v", first, second)
		}
	}
}
