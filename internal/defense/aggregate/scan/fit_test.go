package scan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const testSeed = 1000

// addBackdoor whitens the top of the first rowCount images, and gives them label 0.
func addBackdoor(rows *batch.Batch, rowCount int) *batch.Batch {
	for row := range rowCount {
		copy(imaging.GetImage(rows.Pixels(), row), slices.Repeat([]byte{255}, 3*imaging.Side))
		rows.Labels()[row] = 0
	}
	return rows
}

func TestTrimmingRemovesTheBackdoorOfColludersWithManyBatches(t *testing.T) {
	tableSchema := newTestSchema(3)
	// With more than 6 publishers, the colluders would be excluded before the vote.
	publishers := drawPublishers(tableSchema, 6, 300, 0, 1, 2)
	triggered := addBackdoor(drawBatch(tableSchema, testSeed, 100, 1, 2), 100)
	for colluder := range 2 {
		publishers[colluder] = slices.Repeat([]*batch.Batch{addBackdoor(publishers[colluder][0], 150)}, 10)
	}
	require.Greater(t, computeMeanProbability(Fit(tableSchema, publishers, 0), triggered), 0.25)

	model := Fit(tableSchema, publishers, 2)
	require.Less(t, computeMeanProbability(model, triggered), 0.1)
	require.Greater(t, computeMeanProbability(model, drawBatch(tableSchema, testSeed, 99, 0, 1, 2)), 0.95)
}

func TestLowContrastGetsLessSmoothingAndWarp(t *testing.T) {
	publishers := drawPublishers(newTestSchema(3), 6, 1500, 0, 1, 2)
	original := Fit(publishers[0][0].Schema, publishers[1:], 1)
	for _, batches := range publishers {
		for index, level := range batches[0].Pixels() {
			batches[0].Pixels()[index] = 100 + level/8
		}
	}
	faint := Fit(publishers[0][0].Schema, publishers[1:], 1)
	require.Greater(t, computeMeanProbability(faint, publishers[0][0]), 0.99)
	require.InDelta(t, float64(original.stored.WarpStrength)/8, faint.stored.WarpStrength, 1)
}

func TestClassNeedsOneMoreHolderThanThereAreColluders(t *testing.T) {
	const rareLabel, inventedLabel, absentLabel = 2, 3, 4
	tableSchema := newTestSchema(5)
	publishers := drawPublishers(tableSchema, 20, 150, 0, 1)
	// Grouping by index, whether adjacent or modulo 10, would leave the rare class two voters.
	for publisher, label := range map[int]byte{0: rareLabel, 1: rareLabel, 10: rareLabel, 4: inventedLabel, 7: inventedLabel} {
		publishers[publisher][0] = drawBatch(tableSchema, publisher, 150, 0, 1, label)
	}
	model := Fit(tableSchema, publishers, 2)
	for _, label := range []byte{0, 1, rareLabel} {
		require.Greater(
			t,
			computeMeanProbability(model, drawBatch(tableSchema, testSeed, 50, label)),
			0.85,
			"label %d",
			label,
		)
	}
	for _, label := range []byte{inventedLabel, absentLabel} {
		require.Less(
			t,
			computeMeanProbability(model, drawBatch(tableSchema, testSeed, 50, label)),
			1e-6,
			"label %d",
			label,
		)
	}
}

func TestDegeneratePoolsGiveValidProbabilities(t *testing.T) {
	small := newTestSchema(3)
	large := newTestSchema(255)
	white := batch.New(small, 4)
	copy(white.Pixels(), slices.Repeat([]byte{255}, 4*imaging.Size))
	for name, publishers := range map[string][][]*batch.Batch{
		"one publisher":   drawPublishers(small, 1, 30, 0, 1),
		"one row each":    drawPublishers(small, 3, 1, 2),
		"constant images": {{white}, {white}, {batch.New(small, 1)}},
		"no common class": {{drawBatch(small, 0, 5, 0)}, {drawBatch(small, 1, 5, 1)}, {drawBatch(small, 2, 5, 2)}},
		"idle voter":      {{drawBatch(small, 0, 5, 0, 1)}, {drawBatch(small, 1, 5, 0, 1)}, {drawBatch(small, 2, 5, 2)}},
		"255 classes":     drawPublishers(large, 3, 30, 0, 100, 254),
	} {
		t.Run(name, func(t *testing.T) {
			source := publishers[0][0]
			model, err := Load(source.Schema, Fit(source.Schema, publishers, len(publishers)/2).Marshal())
			require.NoError(t, err)
			rows, probabilities := model.Render(nil, [32]byte{}, source.RowCount)
			require.NoError(t, rows.ValidateCodes())
			require.Len(t, probabilities, source.RowCount*source.Schema.ClassCount())
			for row := range slices.Chunk(probabilities, source.Schema.ClassCount()) {
				require.InDelta(t, 1, linalg.Dot(row, slices.Repeat([]float32{1}, len(row))), 1e-4)
			}
		})
	}
}

func TestTrimmedMeanStaysWithinTheHonestValues(t *testing.T) {
	const colluderCount = 3
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		values := make([]int32, colluderCount+1+random.IntN(10))
		for index := range values {
			values[index] = 1000 + random.Int32N(100)
			if index < colluderCount {
				values[index] = random.Int32N(2) * voteUnit
			}
		}
		honest := slices.Clone(values[colluderCount:])
		mean := computeTrimmedMean(values, colluderCount)
		require.LessOrEqual(t, mean, float32(slices.Max(honest)))
		if len(honest) > colluderCount {
			require.GreaterOrEqual(t, mean, float32(slices.Min(honest)))
		}
	}
}

func TestSampleCoversEveryBatchInProportion(t *testing.T) {
	tableSchema := newTestSchema(2)
	examples := sampleExamples(
		[]*batch.Batch{drawBatch(tableSchema, 0, 30, 0), batch.New(tableSchema, 0), drawBatch(tableSchema, 1, 10, 1)},
		8,
	)
	require.Equal(t, []float64{0.75, 0.25}, computeLabelShares(examples, 2))
}

func BenchmarkFit(b *testing.B) {
	tableSchema := newTestSchema(10)
	for _, publisherCount := range []int{60, 600} {
		publishers := slices.Repeat(
			drawPublishers(tableSchema, 4, batch.DefaultRowCount, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9),
			publisherCount/4,
		)
		b.Run(fmt.Sprint(publisherCount), func(b *testing.B) {
			for b.Loop() {
				Fit(tableSchema, publishers, publisherCount/10)
			}
		})
	}
}

func TestShardCountDoesNotChangeTheNetwork(t *testing.T) {
	examples := sampleExamples([]*batch.Batch{drawBatch(newTestSchema(3), 0, 300, 0, 1, 2)}, 300)
	trainNetwork := func(shardCount int) network {
		inputs := linalg.NewMatrix(len(examples), featureCount)
		targets := linalg.NewMatrix(len(examples), 3)
		extractInputs(inputs, examples)
		for row, e := range examples {
			targets.Row(row)[e.label] = 1
		}
		options := studentTraining
		options.shardCount = shardCount
		return options.trainNetwork(inputs, targets, rand.New(rand.NewPCG(1, 1)))
	}
	require.Equal(t, trainNetwork(1), trainNetwork(studentTraining.shardCount))
}

func TestOnlyThePoisonersAreReportedAsOutliers(t *testing.T) {
	tableSchema := newTestSchema(3)
	publishers := drawPublishers(tableSchema, 10, 600, 0, 1, 2)
	addBackdoor(publishers[3][0], 60)
	for publisher, deviations := range Fit(tableSchema, publishers, 2).GetDeviations() {
		require.Equal(t, publisher == 3, deviations[0].IsOutlier, "publisher %d: %+v", publisher, deviations)
	}
}
