package chainfit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

func newLayout(data *dataset.Dataset) *chain.Layout {
	shares := labelmodel.CountShares(data.Schema, data.Columns)
	return chain.NewLayout(data.Schema, chain.OrderColumns(data.Schema), shares, 1e-4)
}

// drawClipper returns a clipper, weights of the given magnitude, and rows with arbitrary codes.
func drawClipper(magnitude float64) (*clipper, linalg.Matrix, [][]byte) {
	random := rand.New(rand.NewPCG(1, 1))
	data := simulator.Simulate(simulator.LabSchema(), 1, 0, 300)
	c := &clipper{layout: newLayout(data), clipNorm: 20}
	for range c.layout.Nodes {
		c.scales = append(c.scales, float32(1+4*random.Float64()))
	}
	weights := c.layout.NewWeights()
	for index := range weights.Data {
		if c.layout.IsRead(index/weights.ColumnCount, index%weights.ColumnCount) {
			weights.Data[index] = float32(magnitude * random.NormFloat64())
		}
	}
	for column, codes := range data.Columns {
		for row := range 100 {
			codes[row] = byte(random.IntN(data.Schema.Columns[column].LevelCount() + 1))
		}
	}
	return c, weights, data.Columns
}

func TestEveryRowIsWithinTheDeclaredNormAndNearlyAttainsIt(t *testing.T) {
	for _, magnitude := range []float64{0, 0.1, 10, 1e30, math.NaN()} {
		c, weights, columns := drawClipper(magnitude)
		largest := int64(0)
		for row := range uint32(200) {
			squaredNorm := int64(0)
			for _, value := range c.sumGradients(weights, columns, []uint32{row}) {
				squaredNorm += value * value
			}
			largest = max(largest, squaredNorm)
		}
		require.LessOrEqual(t, largest, int64(rowNorm*rowNorm), "magnitude %g", magnitude)
		if magnitude <= 10 {
			require.Greater(t, math.Sqrt(float64(largest)), 0.95*rowNorm, "magnitude %g", magnitude)
		}
	}
}

func TestSumIsExactlyThatOfItsRowsOnAnyNumberOfCores(t *testing.T) {
	c, weights, columns := drawClipper(0.1)
	rows := chain.ListRows(len(columns[0]), 300)
	expected := make([]int64, len(weights.Data))
	for _, row := range rows {
		for index, value := range c.sumGradients(weights, columns, []uint32{row}) {
			expected[index] += value
		}
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, coreCount := range []int{1, 3} {
		runtime.GOMAXPROCS(coreCount)
		require.Equal(t, expected, c.sumGradients(weights, columns, rows))
	}
}

// Rows with both rare values have the largest gradients, so clipping alone would weaken their association.
func TestFitRecoversAnAssociationOfRareValues(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	const rowCount, logOddsRatio = 100_000, 1.5
	tableSchema := schema.MustParse(`{name: test, kind: table, one_row_per_patient: true, label: y, columns: [
		{name: x, type: category, values: [a, b]}, {name: y, type: category, values: [a, b]}]}`)
	data := &dataset.Dataset{
		Schema: tableSchema, Columns: batch.New(tableSchema, rowCount).Columns,
		Patients: chain.ListRows(rowCount, rowCount), PatientCount: rowCount,
	}
	random := rand.New(rand.NewPCG(1, 1))
	for row := range rowCount {
		data.Columns[0][row] = byte(random.Float64() + 0.05)
		data.Columns[1][row] = byte(random.Float64() + 1/(1+math.Exp(3-logOddsRatio*float64(data.Columns[0][row]))))
	}
	accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 1_000_000, PicoDelta: 1000})
	require.NoError(t, err)
	layout := newLayout(data)
	weights := Fit(Input{Data: data, Layout: layout, RowCount: rowCount}, accountant)
	require.InDelta(t, 0, accountant.RemainingShare(), 1e-9)
	features := layout.Columns[0].Features
	require.InDelta(t, logOddsRatio, weights.Row(1)[1]*(features.Row(1)[0]-features.Row(0)[0]), 0.07)
}

// At this size the noise in one pair's log odds ratio is about 0.5, and it must average out over sites.
func TestNoiseDoesNotBiasAssociationsOfRareValues(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	const rowCount, flagCount, fitCount = 25_000, 16, 6
	columns := ""
	for index := range flagCount {
		columns += fmt.Sprintf("{name: c%d, type: category, values: [a, b]},", index)
	}
	tableSchema := schema.MustParse("{name: test, kind: table, one_row_per_patient: true, columns: [" + columns + "]}")
	random := rand.New(rand.NewPCG(1, 1))
	var effects []float64
	for range fitCount {
		data := &dataset.Dataset{
			Schema: tableSchema, Columns: batch.New(tableSchema, rowCount).Columns,
			Patients: chain.ListRows(rowCount, rowCount), PatientCount: rowCount,
		}
		for _, codes := range data.Columns {
			for row := range codes {
				codes[row] = byte(random.Float64() + 0.04)
			}
		}
		accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 400_000, PicoDelta: 1000})
		require.NoError(t, err)
		layout := newLayout(data)
		weights := Fit(Input{Data: data, Layout: layout, RowCount: rowCount}, accountant)
		for node := range flagCount {
			for _, c := range layout.Columns[:node] {
				effects = append(
					effects,
					float64(weights.Row(c.FeatureOffset)[node]*(c.Features.Row(1)[0]-c.Features.Row(0)[0])),
				)
			}
		}
	}
	require.InDelta(t, 0, stat.Mean(effects, nil), 0.15)
	slices.Sort(effects)
	require.InDelta(t, 0, effects[len(effects)/2], 0.05)
}

// The columns are exactly independent and the privacy noise is negligible, so every weight is sampling error.
func TestSamplingErrorAveragesOutOverFits(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	const columnCount, rowCount, fitCount = 8, 64 << 8, 6
	columns := ""
	for index := range columnCount {
		columns += fmt.Sprintf("{name: c%d, type: category, values: [a, b]},", index)
	}
	tableSchema := schema.MustParse("{name: test, kind: table, one_row_per_patient: true, columns: [" + columns + "]}")
	data := &dataset.Dataset{
		Schema: tableSchema, Columns: batch.New(tableSchema, rowCount).Columns,
		Patients: chain.ListRows(rowCount, rowCount), PatientCount: rowCount,
	}
	for column, codes := range data.Columns {
		for row := range codes {
			codes[row] = byte(row >> column & 1)
		}
	}
	layout := newLayout(data)
	sums := layout.NewWeights().Data
	var squareSum float32
	for index := range fitCount {
		accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 50_000_000, PicoDelta: 1000})
		require.NoError(t, err)
		weights := Fit(Input{Data: data, Layout: layout, RowCount: rowCount + 0.01*float64(index)}, accountant)
		linalg.AddScaled(sums, weights.Data, 1)
		squareSum += linalg.Dot(weights.Data, weights.Data)
	}
	// The ratio is 1 for independent errors, and fitCount for equal ones.
	require.Less(t, linalg.Dot(sums, sums)/squareSum, float32(2))
}

func TestFitRefusesAFeatureThatIsNotFinite(t *testing.T) {
	data := simulator.Simulate(simulator.LabSchema(), 1, 0, 10)
	input := Input{Data: data, Layout: newLayout(data), RowCount: 10}
	input.Layout.Columns[0].Features.Data[0] = float32(math.NaN())
	accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000})
	require.NoError(t, err)
	require.Panics(t, func() { Fit(input, accountant) })
	require.Empty(t, accountant.Records())
}
