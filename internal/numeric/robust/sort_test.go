package robust

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortValuesEqualsTheComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	special := []float64{0, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.Inf(-1), math.SmallestNonzeroFloat64}
	for range 300 {
		values := make([]float64, random.IntN(8*minRadixCount))
		for index := range values {
			values[index] = []float64{
				random.NormFloat64(), -1 + 1e-9*random.Float64(), math.Float64frombits(random.Uint64()),
				special[random.IntN(len(special))],
			}[random.IntN(4)]
		}
		expected := slices.Sorted(slices.Values(values))
		SortValues(values)
		require.Zero(t, slices.CompareFunc(expected, values, cmp.Compare))
	}
}

func BenchmarkSortValues(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, sort := range map[string]func([]float64){"radix": SortValues, "comparison": slices.Sort[[]float64]} {
		b.Run(name, func(b *testing.B) {
			values := make([]float64, 2000)
			for b.Loop() {
				for index := range values {
					values[index] = random.Float64() - 0.5
				}
				sort(values)
			}
		})
	}
}
