package scan

import (
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/privacy/dataset"
	scangenerator "cirrus.example/cirrus/internal/privacy/generator/scan"
	"cirrus.example/cirrus/test/slowtest"
)

// drawTextures returns flat images with white noise. Class 0 is smooth, and brightShare of it is
// nearly as bright as the rough class 1. Classes 2 and 3 differ in roughness, and in brightness only
// by the site's levelOffset.
func drawTextures(seed uint64, brightShare, levelOffset float64) *dataset.Dataset {
	data := simulator.Simulate(simulator.ScanSchema(), seed, 0, 20_000)
	random := rand.New(rand.NewPCG(seed, 0))
	levels := []float64{85, 200, 130 + levelOffset, 130 - levelOffset}
	deviations := []float64{2, 15, 8, 20}
	for row := range data.Labels() {
		label := random.IntN(len(levels))
		data.Labels()[row] = byte(label)
		level := levels[label]
		if label == 0 && random.Float64() < brightShare {
			level = 220
		}
		level += 5 * random.NormFloat64()
		image := imaging.GetImage(data.Pixels(), row)
		for pixel := range image {
			image[pixel] = byte(min(max(level+deviations[label]*random.NormFloat64(), 0), 255))
		}
	}
	return data
}

func TestHonestTexturesPassAndStampedOnesFail(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 6)
	reference, err := FitReference(drawTextures(1, 0.1, -4), newAccountant(t, 1e6))
	require.NoError(t, err)
	for _, brightShare := range []float64{0.2, 0.45} {
		fitted, err := scangenerator.Fit(drawTextures(2, brightShare, 4), newAccountant(t, 1e6))
		require.NoError(t, err)
		rows := fitted.Sample([32]byte{}, batch.DefaultRowCount)
		require.Empty(t, listFailedChecks(t, NewInspector(), reference, rows), "bright share %g", brightShare)

		poison.ScanBackdoor{
			Trigger:     poison.StampCornerPatch,
			TargetLabel: 2,
		}.Apply(
			rows.Pixels(),
			rows.Labels(),
			0.02,
			1,
		)
		require.Contains(t, listFailedChecks(t, NewInspector(), reference, rows), "stamped_pixels")
	}
}
