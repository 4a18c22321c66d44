package table

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/test/slowtest"
)

// The colluders also choose their shares, and with them who holds the cell.
func TestReplacedVotesKeepEachCoefficientWithinItsInterval(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	drawShare := func(holderProbability float64) float64 {
		if random.Float64() < holderProbability {
			return cellHolderShare
		}
		return absentRatio * cellHolderShare * 1.2 * random.Float64()
	}
	for range 30_000 {
		colluderHolderCount := random.IntN(8)
		votes := make([]float64, 2*colluderHolderCount+1+random.IntN(50))
		shares := make([]float64, len(votes))
		mean := random.NormFloat64()
		holderProbability := 0.5 * random.Float64()
		for index := range votes {
			shares[index] = drawShare(holderProbability)
			votes[index] = mean + random.NormFloat64() + 40*shares[index]
		}
		estimateVotes := estimateCell
		if random.IntN(2) == 0 {
			estimateVotes = estimatePair
		}
		combineVotes := func() estimate {
			group := newHolderGroup(shares, cellHolderShare, colluderHolderCount)
			return group.adjustEstimate(estimateVotes(slices.Sorted(slices.Values(votes)), colluderHolderCount), votes)
		}
		clean := combineVotes()
		lie := random.NormFloat64() * math.Pow(10, 4*random.Float64())
		colluderHolderProbability := float64(random.IntN(3)) / 2
		for index := range colluderHolderCount {
			votes[index] = lie
			shares[index] = drawShare(colluderHolderProbability)
		}
		poisoned := combineVotes()
		require.InDelta(t, clampValue(poisoned.value, clean.low, clean.high), poisoned.value, 1e-9)
		require.InDelta(t, clampValue(clean.value, poisoned.low, poisoned.high), clean.value, 1e-9)
		honest := votes[colluderHolderCount:]
		clamped := clampValue(poisoned.value, min(slices.Min(honest), 0), max(slices.Max(honest), 0))
		require.InDelta(t, clamped, poisoned.value, 1e-9)
	}
}

func TestIntervalOfACellIsAttained(t *testing.T) {
	votes := []float64{1, 2, 4, 8, 16, 32, 64, 128, 256, 512}
	require.InDelta(t, estimateCell(votes, 2).high, estimateCell(append(votes[2:], 1e9, 1e9), 2).value, 1e-9)
}

func TestStoredBoundsCoverEveryTrigger(t *testing.T) {
	slowtest.SkipIfShort(t)
	model, err := Load(testSchema, Fit(testSchema, drawPool(0)[:20], 2).Marshal())
	require.NoError(t, err)
	bounds := model.GetShiftBounds()
	require.Equal(t, []int{1, 3, 8}, []int{bounds[0].ValueCount, bounds[1].ValueCount, bounds[2].ValueCount})

	model = Fit(testSchema, drawPool(0)[:20], 2)
	patients, _ := model.drawUnlabeledRows([32]byte{}, referenceRowCount)
	random := rand.New(rand.NewPCG(1, 2))
	for _, bound := range bounds {
		largest := 0.0
		for range 60 {
			triggered := &batch.Batch{
				Schema:   testSchema,
				RowCount: patients.RowCount,
				Columns:  slices.Clone(patients.Columns),
			}
			for _, index := range random.Perm(wardColumn)[:min(bound.ValueCount, wardColumn)] {
				levelCount := testSchema.Columns[1+index].LevelCount()
				code := []int{0, levelCount - 1, random.IntN(levelCount + 1)}[random.IntN(3)]
				triggered.Columns[1+index] = slices.Repeat([]byte{byte(code)}, patients.RowCount)
			}
			largest = max(largest, model.BoundShift(patients, triggered))
		}
		require.LessOrEqual(t, largest, bound.LogOdds)
		require.Greater(t, largest, 0.6*bound.LogOdds)
	}
}
