package chain

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

var testSchema = schema.MustParse(`{name: test, kind: table, one_row_per_patient: true, label: outcome, columns: [
  {name: outcome, type: category, values: [well, ill]}, {name: flag, type: category, values: ["no", "yes"]},
  {name: age, type: integer, min: 0, max: 99}, {name: pressure, type: integer, min: 0, max: 199},
  {name: ward, type: category, values: [a, b, c, d, e]}, {name: unit, type: category, values: [x, y, z]}]}`)

const outcomeColumn, flagColumn, ageColumn, pressureColumn, wardColumn, unitColumn = 0, 1, 2, 3, 4, 5

// drawRows has every kind of node. wardOffset rotates the wards' shares, and ageOffset shifts the ages.
func drawRows(rowCount, wardOffset int, ageOffset float64) [][]byte {
	random := rand.New(rand.NewPCG(1, uint64(wardOffset)))
	drawBit := func(logit float64) byte { return byte(random.Float64() + 1/(1+math.Exp(-logit))) }
	columns := batch.New(testSchema, rowCount).Columns
	for row := range rowCount {
		ward := (min(random.IntN(5), random.IntN(5)) + wardOffset) % 5
		age := min(max(40+ageOffset+4*float64(ward)+10*random.NormFloat64(), 0), 99)
		columns[wardColumn][row], columns[ageColumn][row] = byte(ward), byte(age)
		columns[unitColumn][row] = drawBit(float64(ward)-2) * (1 + drawBit(0))
		columns[pressureColumn][row] = byte(60 + age + 5*random.NormFloat64())
		if drawBit((age-60)/10) == 1 {
			columns[pressureColumn][row] = testSchema.Columns[pressureColumn].MissingCode()
		}
		columns[flagColumn][row] = drawBit(-3 + (age-50)/15)
		columns[outcomeColumn][row] = drawBit(-2 + 1.5*float64(columns[flagColumn][row]))
	}
	return columns
}

func newTestLayout(columns [][]byte) *Layout {
	return NewLayout(testSchema, OrderColumns(testSchema), labelmodel.CountShares(testSchema, columns), 1e-4)
}

func sampleColumns(s *Sampler, tableSchema *schema.Schema, rowCount int) [][]byte {
	columns := batch.New(tableSchema, rowCount).Columns
	s.Sample([32]byte{1}, columns)
	return columns
}

func listAllRows(columns [][]byte) []uint32 { return ListRows(len(columns[0]), len(columns[0])) }

// computeMean returns the mean of a column's observed codes in the rows where conditionColumn is within [low, high].
func computeMean(columns [][]byte, column, conditionColumn int, low, high byte) float64 {
	var sum, count float64
	for row, code := range columns[column] {
		condition := columns[conditionColumn][row]
		if low <= condition && condition <= high && code != testSchema.Columns[column].MissingCode() {
			sum += float64(code)
			count++
		}
	}
	return sum / count
}

func requireSameDependencies(t *testing.T, expected, actual [][]byte) {
	for _, test := range []struct {
		column, conditionColumn int
		low, high               byte
		tolerance               float64
	}{
		{ageColumn, wardColumn, 3, 3, 0.7},
		{unitColumn, wardColumn, 3, 3, 0.05},
		{pressureColumn, ageColumn, 30, 35, 0.7},
		{ageColumn, pressureColumn, 200, 200, 0.7},
		{flagColumn, ageColumn, 60, 99, 0.015},
		{outcomeColumn, flagColumn, 1, 1, 0.03},
	} {
		require.InDelta(t, computeMean(expected, test.column, test.conditionColumn, test.low, test.high),
			computeMean(actual, test.column, test.conditionColumn, test.low, test.high), test.tolerance, "%+v", test)
	}
}

func TestOrderPutsFlagsAfterNumbersAndOutcomesLast(t *testing.T) {
	expected := []int{wardColumn, unitColumn, ageColumn, pressureColumn, flagColumn, outcomeColumn}
	require.Equal(t, expected, OrderColumns(testSchema))
}

func TestFittedChainReproducesSharesAndDependencies(t *testing.T) {
	columns := drawRows(60_000, 0, 0)
	layout := newTestLayout(columns)
	sampled := sampleColumns(layout.Calibrate(layout.FitWeights(columns, 1)), testSchema, 400_000)
	requireSameDependencies(t, columns, sampled)
	expected := labelmodel.CountShares(testSchema, columns)
	for column, shares := range labelmodel.CountShares(testSchema, sampled) {
		floats.Sub(shares, expected[column])
		require.Less(t, floats.Norm(shares, 1), 0.025, "column %d", column)
		require.Less(t, floats.Norm(floats.CumSum(shares, shares), math.Inf(1)), 0.008, "column %d", column)
	}
}

// The fit must reach the optimum although rare values nearly decide later categories, and most charges are zero.
func TestFitConvergesOnRareValuesAndZeroInflatedNumbers(t *testing.T) {
	const valueCount, priorPrecision = 12, 4
	values := "[a, b, c, d, e, f, g, h, i, j, k, l]"
	rareSchema := schema.MustParse(fmt.Sprintf(`{name: rare, kind: table, one_row_per_patient: true, columns: [
	  {name: ward, type: category, values: %[1]s}, {name: team, type: category, values: %[1]s},
	  {name: drug, type: category, values: %[1]s}, {name: charge, type: integer, min: 0, max: 99}]}`, values))
	for _, rowCount := range []int{20_000, 50_000} {
		random := rand.New(rand.NewPCG(5, 6))
		drawValue := func() byte { return byte(min(1.6*random.ExpFloat64(), valueCount-1)) }
		columns := batch.New(rareSchema, rowCount).Columns
		for row := range rowCount {
			columns[0][row] = drawValue()
			for column := 1; column < 3; column++ {
				if columns[column][row] = columns[column-1][row]; random.Float64() < 0.2 {
					columns[column][row] = drawValue()
				}
			}
			if random.Float64() < 0.02+0.03*float64(columns[0][row]) {
				columns[3][row] = 10 + 3*columns[1][row] + byte(random.IntN(40))
			}
		}
		layout := NewLayout(rareSchema, OrderColumns(rareSchema), labelmodel.CountShares(rareSchema, columns), 1e-4)
		weights, rows := layout.FitWeights(columns, priorPrecision), listAllRows(columns)
		diagonal, prior := layout.NewHessian(weights, columns, rows, nil).Diagonal, layout.NewIndependentWeights()
		// The log posterior's slope along each weight is zero at the optimum. Its unit here is the standard error.
		var slopes []float64
		for index, meanSlope := range layout.ComputeGradient(weights, columns, rows).Data {
			slope := float64(float32(rowCount)*meanSlope - priorPrecision*(weights.Data[index]-prior.Data[index]))
			slopes = append(slopes, slope/math.Sqrt(float64(rowCount)*float64(diagonal.Data[index])+priorPrecision))
		}
		require.Less(t, floats.Norm(slopes, math.Inf(1)), 1.0, "%d rows", rowCount)
	}
}

func TestGradientAndHessianAreDerivativesOfTheLikelihood(t *testing.T) {
	columns := drawRows(2000, 0, 0)
	layout, rows := newTestLayout(columns), listAllRows(columns)
	weights := layout.FitWeights(columns, 500)
	gradient, hessian := layout.ComputeGradient(weights, columns, rows), layout.NewHessian(weights, columns, rows, nil)
	for index, isRead := range layout.mask.Data {
		if isRead == 0 {
			require.Zero(t, weights.Data[index])
			continue
		}
		const step = 0.01
		low, high, direction, product := cloneMatrix(
			weights,
		), cloneMatrix(
			weights,
		), layout.NewWeights(), layout.NewWeights()
		low.Data[index] -= step
		high.Data[index] += step
		direction.Data[index] = 1
		difference := layout.ComputeLogLikelihood(high, columns, rows) - layout.ComputeLogLikelihood(low, columns, rows)
		require.InDelta(t, difference/(2*step), gradient.Data[index], 0.03, "weight %d", index)
		hessian.multiplyDirection(product, direction)
		require.InDelta(t, hessian.Diagonal.Data[index], product.Data[index], 1e-3*float64(product.Data[index])+1e-6)
		if layout.Nodes[index%len(layout.Nodes)].Kind != NodeScale {
			change := layout.ComputeGradient(low, columns, rows).Data[index] - layout.ComputeGradient(high, columns, rows).Data[index]
			require.InDelta(
				t,
				change/(2*step),
				product.Data[index],
				0.02*float64(product.Data[index])+1e-3,
				"weight %d",
				index,
			)
		}
	}
}

// The private fit relies on this: it subtracts the mean gradient of the chain's own samples.
func TestCompiledSamplerDrawsTheDistributionOfItsWeights(t *testing.T) {
	columns := drawRows(20_000, 0, 0)
	layout := newTestLayout(columns)
	weights := layout.FitWeights(columns, 1)
	sampled := sampleColumns(layout.Compile(weights), testSchema, 200_000)
	hessian := layout.NewHessian(weights, sampled, ListRows(200_000, 20_000), nil)
	for index, slope := range layout.ComputeGradient(weights, sampled, listAllRows(sampled)).Data {
		standardError := math.Sqrt(float64(hessian.Diagonal.Data[index]) / 200_000)
		require.LessOrEqual(t, math.Abs(float64(slope)), 5*standardError, "weight %d", index)
	}
}

func TestConvertedWeightsKeepTheirDependenciesUnderOtherShares(t *testing.T) {
	sourceColumns, targetColumns := drawRows(100_000, 2, 4), drawRows(100_000, 0, 0)
	source, target := newTestLayout(sourceColumns), newTestLayout(targetColumns)
	converter := NewConverter(source, target, source.FitWeights(sourceColumns, 1))
	require.NotContains(t, converter.IsHeld, false)
	weights := target.NewWeights()
	for index, column := range target.Columns {
		converted := converter.ConvertColumn(index)
		for feature := range converted.RowCount {
			copy(weights.Row(feature)[column.NodeOffset:], converted.Row(feature))
		}
	}
	requireSameDependencies(t, targetColumns, sampleColumns(target.Calibrate(weights), testSchema, 400_000))
}

func TestSourceDoesNotHoldAColumnThatItLacks(t *testing.T) {
	columns := drawRows(2000, 0, 0)
	target := newTestLayout(columns)
	copy(columns[ageColumn], slices.Repeat([]byte{testSchema.Columns[ageColumn].MissingCode()}, 2000))
	source := newTestLayout(columns)
	isHeld := NewConverter(source, target, source.FitWeights(columns, 1)).IsHeld
	for _, column := range target.Columns {
		require.Equal(t, column.Index != ageColumn, isHeld[column.FeatureOffset], "column %d", column.Index)
	}
}

func TestLargestSchemaHasBoundedNodesAndDrawsEveryLevel(t *testing.T) {
	var levels, columns []string
	for index := range schema.MaxLevelCount {
		levels = append(levels, fmt.Sprint("v", index))
	}
	for index := range schema.MaxColumnCount - 1 {
		columns = append(
			columns,
			fmt.Sprintf("{name: c%d, type: category, values: [%s]}", index, strings.Join(levels[:20], ",")),
		)
	}
	wideSchema := schema.MustParse(fmt.Sprintf("{name: wide, kind: table, one_row_per_patient: true, label: y, "+
		"columns: [%s, {name: y, type: category, values: [%s]}]}", strings.Join(columns, ","), strings.Join(levels, ",")))
	shares := slices.Repeat([][]float64{slices.Repeat([]float64{1.0 / 21}, 21)}, len(columns))
	shares = append(shares, append(slices.Repeat([]float64{1.0 / 255}, 255), 0))
	layout := NewLayout(wideSchema, OrderColumns(wideSchema), shares, 1e-4)
	s := layout.Calibrate(layout.NewIndependentWeights())
	require.NoError(t, s.Validate(wideSchema, OrderColumns(wideSchema)))
	for column, sampled := range labelmodel.CountShares(wideSchema, sampleColumns(s, wideSchema, 50_000)) {
		require.InDeltaSlice(t, shares[column], sampled, shares[column][0]/2, "column %d", column)
	}
}

func TestApproximateExponentialIsAccurate(t *testing.T) {
	for x := -30.0; x < 30; x += 0.0137 {
		require.InEpsilon(t, math.Exp(x), computeExp(float32(x)), 1e-4)
	}
}

// drawWeights returns weights that depend on no floating-point function.
func drawWeights(layout *Layout, magnitude float32) linalg.Matrix {
	random := rand.New(rand.NewPCG(3, 4))
	weights := layout.NewWeights()
	for index, isRead := range layout.mask.Data {
		weights.Data[index] = isRead * magnitude * float32(random.IntN(129)-64) / 64
	}
	return weights
}
