package table

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/privacy/dp"
)

func TestPatientInAnyNumberOfTailsIsWithinTheDeclaredSensitivity(t *testing.T) {
	tableSchema := simulator.LabSchema()
	var cells []tailCell
	histograms := make([]histogram, len(tableSchema.Columns))
	for _, column := range listNumbers(tableSchema) {
		histograms[column].starts, cells = []int{0, 1}, append(cells, tailCell{column, 0, 1})
	}
	for tailCount := 1; tailCount <= len(cells); tailCount++ {
		row := slices.Repeat([]byte{1}, len(tableSchema.Columns))
		for _, cell := range cells[:tailCount] {
			row[cell.column] = 0
		}
		data := buildDataset(tableSchema, 7, func(*rand.Rand) []byte { return row })
		clear(data.Patients)
		counter := &tailCounter{data: data, weights: dp.WeighRows(data, nil), histograms: histograms}
		squaredNorm := 0.0
		for _, sum := range counter.sumCellWeights(cells, math.Sqrt(maxFirstCellCount)) {
			squaredNorm += float64(sum * sum)
		}
		fraction := math.Sqrt(squaredNorm) / float64(cellNormUnit*counter.weights.Sensitivity())
		require.LessOrEqual(t, fraction, 1.0)
		require.InDelta(t, math.Sqrt(min(float64(tailCount)/maxFirstCellCount, 1)), fraction, 0.02)
	}
}
