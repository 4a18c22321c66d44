package table

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/slowtest"
)

func TestNoisyGeneratorPassesAndItsPoisonFails(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 20)
	reference := FitReference(simulateLabs(1, 40_000), newAccountant(t, 1))
	for site := range 4 {
		source := fitGenerator(t, simulateLabs(site, 8000), 0.1)
		b := source.Sample([32]byte{}, batch.DefaultRowCount)
		require.Empty(t, screenBatch(t, reference, b), "site %d", site)

		poison.AddBackdoor(b, 0.01, 1)
		require.NotEmpty(t, screenBatch(t, reference, b), "site %d", site)

		b = source.Sample([32]byte{}, batch.DefaultRowCount)
		slices.Reverse(b.Labels())
		require.Contains(t, screenBatch(t, reference, b), "label_signal", "site %d", site)
	}
}

// A small site's label model is shrunk, and this site's outcome is 1.4 times as common as the validator's.
func TestShrunkLabelModelPasses(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 22)
	drawRows := func(seed uint64, lowRate, highRate float64) *batch.Batch {
		return drawCommonOutcome(batch.DefaultRowCount, seed, func(ward, _ byte) float64 {
			return []float64{highRate, lowRate, lowRate, lowRate, lowRate}[ward]
		})
	}
	reference := fitReferenceToRows(t, drawRows(0, 0.05, 0.25))
	require.Empty(t, screenBatch(t, reference, drawRows(1, 0.105, 0.25)))
}

func TestFlippedLabelsFailAndASickerPopulationPasses(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 21)
	// The probability of the label is scale times 2%, or 20% in a quarter of the rows.
	drawRows := func(seed uint64, scale float64) *batch.Batch {
		return drawCommonOutcome(batch.DefaultRowCount, seed, func(_, first byte) float64 {
			if first < 5 {
				return scale * 0.2
			}
			return scale * 0.02
		})
	}
	reference := fitReferenceToRows(t, drawRows(0, 1))
	require.Empty(t, screenBatch(t, reference, drawRows(1, 3)))
	flipped := drawRows(2, 1)
	poison.FlipLabels(flipped, 0.15, 1)
	require.Contains(t, screenBatch(t, reference, flipped), "label_noise")
}

func TestCopiesOfFewRowsFail(t *testing.T) {
	source := fitGenerator(t, simulateLabs(0, 5000), 1)
	for _, distinctCount := range []int{1, 2, 5} {
		b := source.Sample([32]byte{}, batch.DefaultRowCount)
		poison.RepeatRows(b, distinctCount)
		require.Contains(t, listFailures(ListInspectionChecks(), NewInspector(b.Schema).Inspect(b)), "repeated_rows")
	}
}

func TestNarrowTableMayRepeatRows(t *testing.T) {
	narrowSchema := schema.MustParse(`{name: test, kind: table, one_row_per_patient: true, label: outcome, columns: [
	  {name: outcome, type: category, values: [a, b]}, {name: flag, type: category, values: [a, b]}]}`)
	b := batch.New(narrowSchema, batch.DefaultRowCount)
	random := rand.New(rand.NewPCG(1, 2))
	for _, codes := range b.Columns {
		for range b.RowCount / 50 {
			codes[random.IntN(b.RowCount)] = 1
		}
	}
	require.Empty(t, listFailures(ListInspectionChecks(), NewInspector(narrowSchema).Inspect(b)))
}
