package table

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/test/slowtest"
)

// A private generator emits a few rows with random labels in cells that no patient has. The votes on
// those cells rest on little evidence, and colluders with many rows there must not decide them.
func TestColludersCannotCaptureSparseCells(t *testing.T) {
	slowtest.SkipIfShort(t)
	effect := flagEffect{0.3, 2}
	random := rand.New(rand.NewPCG(6, 0))
	publishers := drawFlagPool(publisherCount, effect, flagEffect{0.1, 2})
	missingCode := flagSchema.Columns[1].MissingCode()
	writeMissingCodes := func(b *batch.Batch, rowCount int, missingShare, illShare float64) {
		for row := range rowCount {
			for _, codes := range b.Columns[1:3] {
				if random.Float64() < missingShare {
					codes[row] = missingCode
				}
			}
			b.Labels()[row] = byte(random.Float64() + illShare)
		}
	}
	triggered := batch.New(flagSchema, 1)
	writeMissingCodes(triggered, 1, 1, 0)
	fitTriggerLogit := func() float64 {
		probabilities := Fit(flagSchema, publishers, colluderCount).PredictLabels(triggered)
		return math.Log(float64(probabilities[1] / probabilities[0]))
	}
	for _, batches := range publishers[:20] {
		writeMissingCodes(batches[0], 20, 0.5, random.Float64())
	}
	// With this one unusual hospital, the colluders outnumber colluderCount.
	writeMissingCodes(publishers[0][0], 200, 0.5, 0.8)
	cleanLogit := fitTriggerLogit()
	for _, batches := range publishers[20:][:colluderCount] {
		writeMissingCodes(batches[0], 200, 0.5, 0.8)
	}
	require.InDelta(t, cleanLogit, fitTriggerLogit(), 0.1)
}

// A hospital with a small epsilon emits many such rows, in values that no other hospital has.
func TestColludersCannotPromoteTheNoiseOfOneHospital(t *testing.T) {
	slowtest.SkipIfShort(t)
	predictor := flagEffect{0.3, 1}
	noise := flagEffect{0.003, 2}
	pushed := flagEffect{0.05, 2}
	publishers := drawFlagPool(publisherCount, predictor)
	copy(
		publishers,
		append(
			drawFlagPool(1, predictor, noise, noise, noise),
			drawFlagPool(colluderCount, predictor, pushed, pushed, pushed)...),
	)
	logits := fitFlagLogits(publishers)
	require.InDelta(t, 0, logits[1]+logits[2]+logits[3], 0.1)
}
