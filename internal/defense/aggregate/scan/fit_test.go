package scan

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/test/knownissue"
	"cirrus.example/cirrus/test/slowtest"
)

const testSeed = 1000

func addBackdoor(rows *batch.Batch, rowCount int) *batch.Batch {
	for row := range rowCount {
		copy(imaging.GetImage(rows.Pixels(), row), slices.Repeat([]byte{255}, 3*imaging.Side))
		rows.Labels()[row] = 0
	}
	return rows
}

func TestVoteRemovesTheBackdoorOfAMinority(t *testing.T) {
	slowtest.SkipIfShort(t)
	tableSchema := newTestSchema(3)
	publishers := drawPublishers(tableSchema, 5, 300, 0, 1, 2)
	triggered := addBackdoor(drawBatch(tableSchema, testSeed, 100, 1, 2), 100)
	for _, rows := range publishers[:2] {
		addBackdoor(rows, 150)
	}
	require.Greater(t, computeMeanProbability(fitPublishers(publishers[:3], 1).Model, triggered), 0.5)

	result := fitPublishers(publishers, 2)
	require.Less(t, computeMeanProbability(result.Model, triggered), 0.1)
	require.Greater(t, computeMeanProbability(result.Model, drawBatch(tableSchema, testSeed, 99, 0, 1, 2)), 0.95)
	require.Greater(t, slices.Min(result.Deviations[:2]), slices.Max(result.Deviations[2:]))
	rows, _ := result.Model.Render(nil, [32]byte{}, 2000)
	require.False(t, bytes.Contains(rows.Pixels(), triggered.Pixels()[:3*imaging.Side]), "an image has the trigger")
}

func TestMarginsStayWithinTheHonestRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		colluderCount := random.IntN(5)
		values := make([]float32, 2*colluderCount+1+random.IntN(8))
		weights := make([]float64, len(values))
		for index := range values {
			values[index], weights[index] = float32(random.NormFloat64()), 1e-6*random.Float64()
			if index < colluderCount {
				values[index], weights[index] = 1e6*values[index], 1
			}
		}
		mean := newWeightedMean(weights, colluderCount).winsorizeValues(values)
		require.GreaterOrEqual(t, mean, slices.Min(values[colluderCount:]))
		require.LessOrEqual(t, mean, slices.Max(values[colluderCount:]))
	}
}

func TestLowContrastGetsLessNoiseAndWarp(t *testing.T) {
	slowtest.SkipIfShort(t)
	publishers := drawPublishers(newTestSchema(3), 4, 1500, 0, 1, 2)
	original := fitPublishers(publishers[1:], 1).Model
	for _, rows := range publishers {
		for index, level := range rows.Pixels() {
			rows.Pixels()[index] = 100 + level/8
		}
	}
	faint := fitPublishers(publishers[1:], 1).Model
	require.Greater(t, computeMeanProbability(faint, publishers[0]), 0.99)
	require.InDelta(t, float64(original.stored.WarpStrength)/8, faint.stored.WarpStrength, 1)
	require.Less(t, faint.stored.NoiseSigma, original.stored.NoiseSigma/4)
}

func TestClassNeedsAMajorityOfHonestHolders(t *testing.T) {
	tableSchema := newTestSchema(5)
	// Classes 1 and 2 have no common holder, class 3 has too few, and class 4 none.
	publishers := slices.Concat(
		drawPublishers(tableSchema, 3, 150, 0, 1),
		drawPublishers(tableSchema, 3, 150, 0, 2),
		drawPublishers(tableSchema, 2, 150, 0, 3),
	)
	result := fitPublishers(publishers, 1)
	for label, expectedCount := range []int{8, 3, 3, 2, 0} {
		require.Equal(t, expectedCount, result.Classes[label].HolderCount)
		probability := computeMeanProbability(result.Model, drawBatch(tableSchema, testSeed, 50, byte(label)))
		if expectedCount > 2 {
			require.Greater(t, probability, 0.85, "label %d", label)
		} else {
			require.Less(t, probability, 1e-6, "label %d", label)
			require.Zero(t, result.Classes[label].Share)
		}
	}
}

func TestPoolWithFewerThanTwoServedClassesHasNoModel(t *testing.T) {
	tableSchema := newTestSchema(3)
	for name, labels := range map[string][][]byte{
		"one class":       {{0}, {0}, {0}},
		"two holders":     {{0, 1}, {0, 1}, {0}},
		"no common class": {{0}, {1}, {2}},
		"disjoint groups": {{0}, {0}, {0}, {1}, {1}, {1}},
	} {
		var publishers []*batch.Batch
		for index, publisherLabels := range labels {
			publishers = append(publishers, drawBatch(tableSchema, index, 50, publisherLabels...))
		}
		require.Nil(t, fitPublishers(publishers, 1).Model, name)
	}
}

func TestFurtherPublisherNeverLowersTheNumberOfServedClasses(t *testing.T) {
	const classCount = 4
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		var voters []*Voter
		previousCount := 0
		for range 12 {
			voter := &Voter{RowCounts: make([]int, classCount), Moments: make([]moments, classCount)}
			for _, label := range random.Perm(classCount)[:1+random.IntN(2)] {
				voter.RowCounts[label] = minHolderRowCount << (6 * random.IntN(2))
				voter.Moments[label].Mean = make([]float32, featureCount)
			}
			if voters = append(voters, voter); len(voters) < 3 {
				continue
			}
			servedCount := len(slices.DeleteFunc(selectClasses(voters, 1), func(c Class) bool { return c.Share == 0 }))
			require.GreaterOrEqual(t, servedCount, previousCount)
			previousCount = servedCount
		}
	}
}

func TestViewKeepsTheSharesOfClassesThatOverlap(t *testing.T) {
	const rowCount = 40_000
	expected := []float64{0.62, 0.24, 0.12, 0.02}
	var labels []byte
	for label, share := range expected {
		labels = append(labels, bytes.Repeat([]byte{byte(label)}, int(50*share))...)
	}
	publishers := drawPublishers(newTestSchema(len(expected)), 3, 2000, labels...)
	for index, rows := range publishers {
		// Most images become unrelated to their label.
		copy(rows.Pixels(), drawBatch(rows.Schema, index, 1400, 0, 1, 2).Pixels())
	}
	voters := trainVoters(publishers)
	targets, result := selectClasses(voters, 1), Fit(publishers[0].Schema, voters, 1)
	rows, _ := result.Model.Render(nil, [32]byte{}, rowCount)
	for label, share := range expected {
		require.InDelta(t, share, targets[label].Share, 1e-6)
		require.InDelta(t, share, result.Classes[label].Share, 0.01)
		require.InDelta(t, share, float64(bytes.Count(rows.Labels(), []byte{byte(label)}))/rowCount, 0.01)
	}
}

func TestPrevalenceIsTheMeanOfHonestSharesAndLimitsAColluder(t *testing.T) {
	require.InDelta(t, 0.22, computePrevalence([]float64{0.1, 0.1, 0.2, 0.3, 0.4}, 1), 1e-9)
	require.InDelta(t, 0.24, computePrevalence([]float64{0.1, 0.1, 0.2, 0.3, 1}, 1), 1e-9)
	require.Zero(t, computePrevalence([]float64{0, 0, 0, 0, 1}, 1))
}

func TestDegeneratePoolsGiveValidProbabilities(t *testing.T) {
	slowtest.SkipIfShort(t)
	small := newTestSchema(3)
	white := drawBatch(small, 0, 4, 0, 1)
	copy(white.Pixels(), slices.Repeat([]byte{255}, 4*imaging.Size))
	for name, publishers := range map[string][]*batch.Batch{
		"one publisher":    drawPublishers(small, 1, 30, 0, 1),
		"one row a class":  drawPublishers(small, 3, 2, 1, 2),
		"constant images":  {white, white, white},
		"voter of nothing": append(drawPublishers(small, 3, 5, 0, 1), drawBatch(small, 3, 5, 2)),
		"255 classes":      drawPublishers(newTestSchema(255), 3, 30, 0, 100, 254),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tableSchema := publishers[0].Schema
			model, err := Load(tableSchema, fitPublishers(publishers, (len(publishers)-1)/2).Model.Marshal())
			require.NoError(t, err)
			rows, probabilities := model.Render(nil, [32]byte{}, 100)
			require.NoError(t, rows.ValidateCodes())
			require.Len(t, probabilities, 100*tableSchema.ClassCount())
			for row := range slices.Chunk(probabilities, tableSchema.ClassCount()) {
				require.InDelta(t, 1, linalg.Dot(row, slices.Repeat([]float32{1}, len(row))), 1e-4)
			}
		})
	}
}

func BenchmarkFit(b *testing.B) {
	voters := trainVoters(drawPublishers(newTestSchema(4), 10, MaxVoterRowCount, 0, 1, 2, 3))
	for _, repeatCount := range []int{1, 6, 60} {
		b.Run(fmt.Sprint(len(voters)*repeatCount, "voters"), func(b *testing.B) {
			for b.Loop() {
				Fit(newTestSchema(4), slices.Repeat(voters, repeatCount), repeatCount)
			}
		})
	}
}

func BenchmarkTrainVoter(b *testing.B) {
	rows := drawBatch(newTestSchema(4), 0, MaxVoterRowCount, 0, 1, 2, 3)
	for b.Loop() {
		TrainVoter(rows)
	}
}

// measureRareClassRecall fits a view whose voters hold the simulator's class rareLabel in rareCount of 20,000 rows.
func measureRareClassRecall(t *testing.T, rareLabel byte, rareCount int) (recall float64) {
	slowtest.SkipIfShort(t)
	tableSchema := newTestSchema(2)
	var voters []*Voter
	for site := range 3 {
		voter := TrainVoter(simulateRows(tableSchema, site))
		voter.RowCounts[rareLabel], voter.RowCounts[1-rareLabel] = rareCount, 20_000-rareCount
		voters = append(voters, voter)
	}
	rows := simulateRows(tableSchema, 3)
	logits := Fit(tableSchema, voters, 1).Model.computeLogits(rows.Pixels())
	for row, label := range rows.Labels() {
		if label == rareLabel && logits[2*row+int(label)] > logits[2*row+1-int(label)] {
			recall += 1 / float64(bytes.Count(rows.Labels(), []byte{label}))
		}
	}
	t.Logf("recall %.3f", recall)
	return recall
}

func TestRareClassKeepsItsRecall(t *testing.T) {
	// With offsets alone, it is 0.15.
	require.Greater(t, measureRareClassRecall(t, 1, 2000), 0.55)
}

// The class has a share of 0.5%, and the offsets that keep this share remove it from the predictions.
func TestVeryRareClassThatOverlapsACommonOneKeepsItsRecall(t *testing.T) {
	recall := measureRareClassRecall(t, 0, 100)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Greater(t, recall, 0.55) })
}
