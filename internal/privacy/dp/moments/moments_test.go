package moments

import (
	"math"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	dimension    = 50
	rowBound     = 4
	baseRowCount = 3000
)

// newSource returns ordinary rows of norm √dimension, preceded by plantedCount equal extreme rows.
func newSource(plantedCount int) Source {
	rows := make([]uint32, plantedCount+baseRowCount)
	for index := range baseRowCount {
		rows[plantedCount+index] = uint32(1 + index)
	}
	source := Source{Groups: [][]uint32{rows, nil}, RowBound: rowBound, Dimension: dimension}
	source.Encode = func(vectors linalg.Matrix, _ int, rows []uint32) {
		for index, row := range rows {
			for column := range dimension {
				vectors.Row(index)[column] = float32(1 - 2*(int(row)*column%2))
				if row == 0 {
					vectors.Row(index)[column] = 1e9
				}
			}
		}
	}
	return source
}

// newAccountant restarts the random stream, so that successive releases draw equal noise.
func newAccountant(t *testing.T) *dp.Accountant {
	cryptotest.SetGlobalRandom(t, 1)
	accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 10e6, PicoDelta: 1000})
	require.NoError(t, err)
	return accountant
}

// Each function returns a release divided by its noise's standard deviation. Half the squared
// distance between those of neighboring datasets is the zCDP loss.
func TestWorstCasePatientUsesTheBudgetAndNoMore(t *testing.T) {
	releases := map[string]func(Source) []float64{
		"counts": func(source Source) []float64 {
			counts := source.ReleaseCounts(newAccountant(t), "counts", 1)
			return []float64{counts.Values[0] / counts.Sigma}
		},
		"sums": func(source Source) (values []float64) {
			sums, sigma := source.ReleaseSums(newAccountant(t), "sums", 1, 8)
			for _, value := range sums.Data {
				values = append(values, float64(value)/sigma)
			}
			return values
		},
		"scatters": func(source Source) (values []float64) {
			scatters, sigma := source.ReleaseScatters(newAccountant(t), "scatters", 1, 8)
			for _, value := range scatters[0].Data {
				values = append(values, float64(value)/sigma/math.Sqrt2)
			}
			return values
		},
	}
	for name, release := range releases {
		loss := 0.0
		with := release(newSource(rowBound))
		for index, without := range release(newSource(0)) {
			loss += (with[index] - without) * (with[index] - without) / 2
		}
		require.InDelta(t, 0.9, loss/newAccountant(t).Rho(), 0.1, name)
	}
}

func TestReleasesEstimateTheMoments(t *testing.T) {
	source := newSource(0)
	require.InDelta(
		t,
		math.Sqrt(dimension),
		source.ReleaseRadius(newAccountant(t), "radius", 1, baseRowCount, 1, 100),
		0.1,
	)

	sums, sigma := source.ReleaseSums(newAccountant(t), "sums", 1, 8)
	require.InDeltaSlice(t, []float32{baseRowCount, 0}, sums.Row(0)[:2], 5*sigma)
	require.NotZero(t, sums.Row(1)[0], "an empty group must be noised too")

	scatters, _ := source.ReleaseScatters(newAccountant(t), "scatters", 1, 8)
	require.InDeltaSlice(t, []float32{0, baseRowCount}, scatters[0].Row(1)[48:], 0.2*baseRowCount)
}
