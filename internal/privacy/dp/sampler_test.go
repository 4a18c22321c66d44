package dp

import (
	"math"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"
)

// requireDistribution is a chi-square test with a false-alarm probability of 1e-6.
func requireDistribution(t *testing.T, weights, counts []float64) {
	t.Helper()
	expected := floats.ScaleTo(make([]float64, len(weights)), floats.Sum(counts)/floats.Sum(weights), weights)
	limit := distuv.ChiSquared{K: float64(len(counts) - 1)}.Quantile(1 - 1e-6)
	require.Less(t, stat.ChiSquare(counts, expected), limit, "counts %v; expected %v", counts, expected)
}

func TestGaussianMatchesExactProbabilities(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	source := newSampler()
	for _, sigma := range []int64{1, 2, 7} {
		weights := make([]float64, 8*sigma+1)
		counts := make([]float64, 8*sigma+1)
		findCell := func(value int64) int64 { return min(max(value, -4*sigma), 4*sigma) + 4*sigma }
		for value := -20 * sigma; value <= 20*sigma; value++ {
			weights[findCell(value)] += math.Exp(-float64(value*value) / float64(2*sigma*sigma))
		}
		for range 500_000 {
			counts[findCell(source.drawGaussian(uint64(sigma)))]++
		}
		requireDistribution(t, weights, counts)
	}
}

func TestGaussianWithLargeSigmaHasNormalShapeAndUniformLowBits(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	source := newSampler()
	for _, sigma := range []uint64{1<<26 + 1, 1<<40 + 12345, maxScale} {
		weights := make([]float64, 32)
		counts := make([]float64, 32)
		lowBitCounts := make([]float64, 4)
		findCell := func(quarter float64) int { return int(min(max(math.Floor(quarter), -16), 15)) + 16 }
		for quarter := -40.0; quarter < 40; quarter++ {
			weights[findCell(quarter)] += distuv.UnitNormal.CDF((quarter+1)/4) - distuv.UnitNormal.CDF(quarter/4)
		}
		for range 500_000 {
			value := source.drawGaussian(sigma)
			counts[findCell(4*float64(value)/float64(sigma))]++
			lowBitCounts[value&3]++
		}
		requireDistribution(t, weights, counts)
		requireDistribution(t, []float64{1, 1, 1, 1}, lowBitCounts)
	}
}

func BenchmarkGaussian(b *testing.B) {
	source := newSampler()
	for b.Loop() {
		source.drawGaussian(1_000_000_007)
	}
}
