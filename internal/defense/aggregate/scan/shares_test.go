package scan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/test/slowtest"
)

// drawStrokes cycles through labels. An image is white on black: a thin vertical stroke for label 0, and two stacked
// rings for label 1. The rings are brighter, as is an image with clipped noise.
func drawStrokes(tableSchema *schema.Schema, seed, rowCount int, labels ...byte) *batch.Batch {
	rows, random := batch.New(tableSchema, rowCount), rand.New(rand.NewPCG(uint64(seed), 0))
	for row := range rowCount {
		label := labels[row%len(labels)]
		rows.Labels()[row] = label
		radius, thickness := 1+6*random.Float64(), 0.8+random.Float64()
		center, slant := 13.5+2*random.NormFloat64(), 0.25*random.NormFloat64()
		for pixel := range imaging.Size {
			y := float64(pixel/imaging.Side) - 13.5
			x := float64(pixel%imaging.Side) - center - slant*y
			distance := math.Hypot(x, max(math.Abs(y)-9, 0))
			if label == 1 {
				distance = math.Abs(math.Hypot(x, (math.Abs(y)-4.5)*radius/4.5) - radius)
			}
			if distance < thickness {
				imaging.GetImage(rows.Pixels(), row)[pixel] = math.MaxUint8
			}
		}
	}
	return rows
}

func computeRenderedShare(model *Model, label int) (share float64) {
	const rowCount = 40_000
	_, probabilities := model.Render(nil, [32]byte{}, rowCount)
	for row := range slices.Chunk(probabilities, model.schema.ClassCount()) {
		share += float64(row[label]) / rowCount
	}
	return share
}

func TestRareClassThatResemblesNoiseKeepsItsRecallAndShare(t *testing.T) {
	slowtest.SkipIfShort(t)
	tableSchema, labels := newTestSchema(2), append(make([]byte, 24), 1)
	var publishers []*batch.Batch
	for site := range 3 {
		publishers = append(publishers, drawStrokes(tableSchema, site, 6000, labels...))
	}
	result := fitPublishers(publishers, 1)
	for label, expectedShare := range []float64{0.96, 0.04} {
		recall := computeMeanProbability(result.Model, drawStrokes(tableSchema, testSeed, 500, byte(label)))
		share := computeRenderedShare(result.Model, label)
		t.Logf("label %d: recall %.3f, share %.4f, stated %.4f", label, recall, share, result.Classes[label].Share)
		require.Greater(t, recall, 0.85)
		require.InDelta(t, expectedShare, share, 0.005)
		require.InDelta(t, share, result.Classes[label].Share, 0.005)
	}
}

// Without subtractNoiseBias, no offsets can give the rings a share of 1%.
func TestUnreachableShareLimitsTheOffsetsAndIsMeasured(t *testing.T) {
	slowtest.SkipIfShort(t)
	tableSchema := newTestSchema(2)
	var publishers []*batch.Batch
	for site := range 3 {
		publishers = append(publishers, drawStrokes(tableSchema, site, 3000, 0, 1))
	}
	v := newVote(trainVoters(publishers), []Class{
		{Share: 0.99, label: 0, holders: []int{0, 1, 2}},
		{Share: 0.01, label: 1, holders: []int{0, 1, 2}},
	}, 1)
	stored := Fit(tableSchema, v.voters, 1).Model.stored
	queries := drawQueries(stored, minQueryCount, "queries")
	labeled, shareError := fitLabeler(tableSchema, stored, v.classes, queries, v.predictLogits(queries))
	require.Greater(t, shareError, maxShareError)

	model := newModel(tableSchema, labeled)
	share := computeRenderedShare(model, 1)
	recall := computeMeanProbability(model, drawStrokes(tableSchema, testSeed, 500, 1))
	t.Logf("recall %.3f, share %.4f", recall, share)
	// Without a limit on the offsets, it is 0.49.
	require.Greater(t, recall, 0.65)
	require.Greater(t, share, 0.03)
	require.InDelta(t, share, model.measureShares(v.classes)[1], 0.005)
}
