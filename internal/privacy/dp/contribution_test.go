package dp

import (
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// buildDataset interleaves patients of 1, 3 and 6 rows, under a bound of 3 rows.
func buildDataset() *dataset.Dataset {
	return &dataset.Dataset{
		Schema: schema.MustParse(`{name: t, kind: table, patient_id: id, max_rows_per_patient: 3, label: y,
			columns: [{name: x, type: integer, min: 0, max: 9}, {name: y, type: category, values: [a, b]}]}`),
		Columns:  [][]byte{make([]byte, 10), {1, 0, 0, 0, 0, 0, 0, 0, 0, 0}},
		Patients: []uint32{2, 1, 2, 0, 2, 1, 2, 2, 1, 2}, PatientCount: 3,
	}
}

func TestSelectRowsKeepsAUniformBoundedSubset(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	data := buildDataset()
	rowCounts := make([]float64, 10)
	for range 5000 {
		patientCounts := make([]int, 3)
		rows := SelectRows(data)
		for _, row := range rows {
			patientCounts[data.Patients[row]]++
			rowCounts[row]++
		}
		require.Equal(t, []int{1, 3, 3}, patientCounts)
		require.True(t, slices.IsSorted(rows))
	}
	requireDistribution(t, slices.Repeat([]float64{1}, 6),
		[]float64{rowCounts[0], rowCounts[2], rowCounts[4], rowCounts[6], rowCounts[7], rowCounts[9]})
}

func TestWeighRowsBoundsEachPatient(t *testing.T) {
	const full, half = RowWeight, RowWeight / 2
	weights := WeighRows(buildDataset(), nil)
	require.EqualValues(t, 3*full, weights.Sensitivity())
	require.Equal(t, []uint32{half, full, half, full, half, full, half, half, full, half}, weights.Values())

	const part = 3 * full / 16
	require.Equal(t, []uint32{11 * part, full, part, full, part, full, part, part, full, part},
		WeighRows(buildDataset(), []uint8{1, 11}).Values())
}

func TestReleaseHistogramCountsBoundedRows(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	data := buildDataset()
	noisy := newTestAccountant(t, 1e5).ReleaseHistogram("patients", WeighRows(data, nil), 3,
		func(row int) int { return int(data.Patients[row]) }, 1)
	require.InDeltaSlice(t, []float64{1, 3, 3}, noisy.Values, 5*noisy.Sigma)
	require.Less(t, noisy.Sigma, 0.01)
}
