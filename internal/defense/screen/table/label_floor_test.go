package table

import (
	"bytes"
	"math"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/test/slowtest"
)

func measureFloor(b *batch.Batch) float64 { return NewInspector(b.Schema).Inspect(b)[labelFloorIndex] }

func TestFlippedLabelsFailWhereNoisyGeneratorsPass(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 41)
	for site := range 3 {
		noisy := fitGenerator(t, simulateLabs(site, 3000), 1).Sample([32]byte{}, batch.DefaultRowCount)
		require.Less(t, measureFloor(noisy), labelFloorFloor)

		rows := fitGenerator(t, simulateLabs(site, 20_000), 10).Sample([32]byte{}, batch.DefaultRowCount)
		require.Less(t, measureFloor(rows), labelFloorFloor)
		poison.FlipLabels(rows, 0.15, 1)
		require.Greater(t, measureFloor(rows), labelFloorFloor)
	}
}

func TestCommonOutcomeWithoutRiskFactorsHasNoFloor(t *testing.T) {
	for seed := range uint64(20) {
		rows := drawCommonOutcome(batch.DefaultRowCount, seed, func(byte, byte) float64 { return 0.3 })
		require.Less(t, measureFloor(rows), labelFloorFloor)
	}
}

func TestBalancedLabelHasAFloorOnlyIfItIsFlipped(t *testing.T) {
	for seed := range uint64(10) {
		rows := drawCommonOutcome(batch.DefaultRowCount, seed, func(ward, first byte) float64 {
			return 1 / (1 + math.Exp(4.5-1.5*float64(min(ward, 3))-0.1*float64(first)))
		})
		require.Greater(t, bytes.Count(rows.Labels(), []byte{1}), rows.RowCount*4/10)
		require.Less(t, measureFloor(rows), labelFloorFloor)
		poison.FlipLabels(rows, 0.15, seed)
		require.Greater(t, measureFloor(rows), labelFloorFloor)
	}
}

// Naive Bayes counts the two copies of a weak risk factor twice, and so sees a bent curve in honest rows.
func TestCorrelatedRiskFactorsGiveNoFloor(t *testing.T) {
	for seed := range uint64(10) {
		rows := drawCommonOutcome(batch.DefaultRowCount, seed, func(ward, first byte) float64 {
			return 1 / (1 + math.Exp(1.5-2*float64(min(ward, 3)/3)-0.01*float64(first)))
		})
		copy(rows.Columns[secondColumn], rows.Columns[firstColumn])
		require.Less(t, measureFloor(rows), labelFloorFloor)
	}
}
