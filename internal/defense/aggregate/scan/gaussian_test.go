package scan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// drawPattern returns a unit vector with equal magnitudes in all features.
func drawPattern(seed int) []float32 {
	random := rand.New(rand.NewPCG(uint64(seed), 7))
	pattern := make([]float32, featureCount)
	for index := range pattern {
		pattern[index] = float32(2*random.IntN(2)-1) / blockSide
	}
	return pattern
}

func getWave(vertical, horizontal int) []float32 {
	wave := make([]float32, featureCount)
	wave[vertical*blockSide+horizontal] = 1
	return wave
}

// addPattern adds to each row a multiple of pattern, with the given mean and standard deviation.
func addPattern(rows linalg.Matrix, pattern []float32, mean, spread float64) {
	random := rand.New(rand.NewPCG(uint64(math.Float32bits(rows.Data[0])), 8))
	for row := range rows.RowCount {
		linalg.AddScaled(rows.Row(row), pattern, float32(mean+spread*random.NormFloat64()))
	}
}

// drawHolders gives each holder's features a direction of their own, as privacy noise does.
func drawHolders(holderCount int) (holders []linalg.Matrix) {
	for index := range holderCount {
		holders = append(holders, drawNormalRows(1500, 18, rand.NewChaCha8([32]byte{byte(index)})))
		addPattern(holders[index], drawPattern(index), 0, 200)
	}
	return holders
}

func fitHolders(holders []linalg.Matrix) gaussian {
	var holderMoments []moments
	for _, rows := range holders {
		holderMoments = append(holderMoments, computeMoments(rows))
	}
	return fitGaussian(holderMoments, 1)
}

func computeCovariance(g gaussian, first, second []float32) (covariance float32) {
	for loading := range slices.Chunk(g.loadings.Data, featureCount) {
		covariance += linalg.Dot(loading, first) * linalg.Dot(loading, second)
	}
	return covariance
}

func TestOneHolderCannotShiftTheMeanOrAmplifyAPattern(t *testing.T) {
	const amplitude = 110
	patterns := map[string][]float32{"low": getWave(0, 6), "high": getWave(2, 13), "dense": drawPattern(99)}
	for name, pattern := range patterns {
		for _, holderCount := range []int{3, 6} {
			holders := drawHolders(holderCount)
			for _, rows := range holders {
				addPattern(rows, pattern, 0, 100)
			}
			clean := fitHolders(holders)
			addPattern(holders[0], pattern, amplitude, 0)
			poisoned := fitHolders(holders)
			shift := linalg.Dot(poisoned.mean, pattern) - linalg.Dot(clean.mean, pattern)
			require.Less(t, shift, float32(amplitude/holderCount/2), "%s pattern, %d holders", name, holderCount)
			// The shift adds amplitude²/holderCount to the mean square of the published rows.
			addedEnergy := shift*shift + computeCovariance(
				poisoned,
				pattern,
				pattern,
			) - computeCovariance(
				clean,
				pattern,
				pattern,
			)
			require.Less(
				t,
				addedEnergy/(gaussianWidening*gaussianWidening),
				float32(amplitude*amplitude/holderCount),
				"%s pattern, %d holders",
				name,
				holderCount,
			)
		}
	}
}

func TestGaussianKeepsAVariationOnlyIfMoreHoldersThanColludersShareIt(t *testing.T) {
	holders := drawHolders(3)
	pattern := drawPattern(0)
	// The pattern adds 200²/3 to the variance of the published rows.
	require.Less(t, computeCovariance(fitHolders(holders), pattern, pattern), float32(200*200/3/5))
	addPattern(holders[1], pattern, 0, 200)
	require.Greater(t, computeCovariance(fitHolders(holders), pattern, pattern), float32(200*200/3))
}

func TestOneHolderCannotCoupleATriggerToAnotherDirection(t *testing.T) {
	trigger, difference := getWave(6, 3), getWave(4, 5)
	holders := drawHolders(6)
	for _, rows := range holders {
		addPattern(rows, trigger, 0, 80)
	}
	coupled := slices.Clone(trigger)
	linalg.AddScaled(coupled, difference, -1)
	addPattern(holders[0], coupled, 60, 200)
	g := fitHolders(holders)
	require.InDelta(t, 0, computeCovariance(g, trigger, difference)/computeCovariance(g, trigger, trigger), 0.05)
}
