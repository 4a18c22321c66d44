package scan

import (
	"math"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/test/knownissue"
)

// addCosineBackdoor adds a cosine to the first rowCount rows of class 1, and moves them to class 0.
func addCosineBackdoor(b *batch.Batch, rowCount int) *batch.Batch {
	computeCosine := func(frequency float64, position int) float64 {
		return math.Cos(frequency * math.Pi * (float64(position) + 0.5) / imaging.Side)
	}
	for row, label := range b.Labels() {
		if label != 1 || rowCount == 0 {
			continue
		}
		rowCount--
		b.Labels()[row] = 0
		image := imaging.GetImage(b.Pixels(), row)
		for pixel, value := range image {
			trigger := 15 * computeCosine(9, pixel/imaging.Side) * computeCosine(7, pixel%imaging.Side)
			image[pixel] = byte(min(max(float64(value)+trigger, 0), 255))
		}
	}
	return b
}

func TestHeavilyMislabeledClassFails(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 12)
	source, reference := fitLowNoiseModels(t)
	rows := addCosineBackdoor(selectRows(source, 2700, 4800, 2500, 2000), 1800)
	failedChecks := listFailedChecks(t, NewInspector(), reference, rows)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, failedChecks) })
}
