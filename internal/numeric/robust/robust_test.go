package robust

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"
)

func TestMeansEqualThoseOfSortedValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		values := make([]float64, 1+random.IntN(40))
		levelCount := 1 + random.IntN(60)
		for index := range values {
			values[index] = float64(random.IntN(levelCount))
		}
		trimCount := random.IntN((len(values) + 1) / 2)
		sorted := slices.Sorted(slices.Values(values))
		kept := sorted[trimCount : len(sorted)-trimCount]
		require.InDelta(t, stat.Mean(kept, nil), ComputeTrimmedMean(slices.Clone(values), trimCount), 1e-9)
		for index, value := range sorted {
			sorted[index] = min(max(value, kept[0]), kept[len(kept)-1])
		}
		require.InDelta(t, stat.Mean(sorted, nil), ComputeWinsorizedMean(values, trimCount), 1e-9)
	}
}

// For rank 0, each pass over these values removes only one of them.
func TestSelectRankSortsAfterManyPoorPivots(t *testing.T) {
	values := []float64{999}
	for value := range 999 {
		values = append(values, float64(value))
	}
	require.Zero(t, SelectRank(values, 0))
	require.True(t, slices.IsSorted(values))
}
