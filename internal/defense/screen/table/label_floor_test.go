package table

import (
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
