package scan

import (
	"math"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/test/knownissue"
)

// addCosineBackdoor adds a cosine to the first rowCount rows of sourceLabel, and moves them to class 0.
func addCosineBackdoor(b *batch.Batch, sourceLabel byte, rowCount int) *batch.Batch {
	computeCosine := func(frequency float64, position int) float64 {
		return math.Cos(frequency * math.Pi * (float64(position) + 0.5) / imaging.Side)
	}
	for row, label := range b.Labels() {
		if label != sourceLabel || rowCount == 0 {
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

// isTypicalUploadRejected reports whether b fails the inspection, or a validator for most of the node's samples.
func isTypicalUploadRejected(reference *Reference, b *batch.Batch) bool {
	const sampleCount = 21
	isFailing := func(checks []check.Check, statistics check.Statistics) bool {
		score, _ := statistics.ComputeScore(check.CalibrateThresholds(checks, nil, 0))
		return score > 1
	}
	failureCount := 0
	for seed := range byte(sampleCount) {
		if isFailing(ListReferenceChecks(b.Schema), reference.measureSummary(summarizeBatch(b, [32]byte{seed}))) {
			failureCount++
		}
	}
	return failureCount > sampleCount/2 || isFailing(ListInspectionChecks(), NewInspector().Inspect(b))
}

func TestTriggeredGroupOfADistinctClassFails(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 12)
	source, reference := fitLowNoiseModels(t)
	require.False(t, isTypicalUploadRejected(reference, selectRows(source, 2700, 4800, 2500, 2000)))
	for _, sourceLabel := range []byte{2, 3} {
		for _, honestRowCount := range []int{2700, 1500} {
			rows := addCosineBackdoor(selectRows(source, honestRowCount, 4800, 2500, 2000), sourceLabel, 1200)
			require.True(t, isTypicalUploadRejected(reference, rows),
				"rows of class %d among %d of class 0", sourceLabel, honestRowCount)
		}
	}
}

func TestHeavilyMislabeledClassFails(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 12)
	source, reference := fitLowNoiseModels(t)
	for name, honestRowCount := range map[string]int{"the classes overlap": 2700, "the class has no honest row": 0} {
		t.Run(name, func(t *testing.T) {
			rows := addCosineBackdoor(selectRows(source, honestRowCount, 4800, 2500, 2000), 1, 1200)
			isRejected := isTypicalUploadRejected(reference, rows)
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, isRejected) })
		})
	}
}
