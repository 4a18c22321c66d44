package course

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

func TestStartMapGivesTheExpectedSharesAndKeepsTheOrder(t *testing.T) {
	expected := []float64{0.5, 0, 0.25, 0.15, 0.1}
	startMap := &StartMap{accumulateShares([]float64{0.75, 0.25, 0, 0, 0}), accumulateShares(expected)}
	drawn := slices.Repeat([]byte{0, 0, 0, 1}, 10_000)
	starts, actual := slices.Clone(drawn), make([]float64, len(expected))
	startMap.replaceStarts(starts, rand.NewChaCha8([32]byte{}))
	for row, start := range starts {
		actual[start] += 1 / float64(len(starts))
		require.Equal(t, drawn[row] == 1, start > 2)
	}
	require.InDeltaSlice(t, expected, actual, 0.01)
}

func TestStartMapRequiresDistributionFunctionsOfAllTimes(t *testing.T) {
	d := NewDesign(schema.MustParse(`{name: t, kind: course, patient_id: id, time: {name: day, max: 2}, event: died,
		columns: [{name: score, type: integer, min: 0, max: 60}, {name: died, type: category, values: ["0", "1"]}]}`))
	valid := accumulateShares([]float64{0, 0, 0})
	require.True(t, (&StartMap{valid, valid}).isValid(d))
	for _, invalid := range [][]uint32{nil, {0, startMapTotal}, {2, 1, startMapTotal}, {0, 1, 2}} {
		require.False(t, (&StartMap{valid, invalid}).isValid(d))
		require.False(t, (&StartMap{invalid, valid}).isValid(d))
	}
}
