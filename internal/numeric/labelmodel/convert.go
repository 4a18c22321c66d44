package labelmodel

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"

	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

const (
	// knotSmoothing penalizes the differences of adjacent knots, which defines a knot that no level is near.
	knotSmoothing = 1e-4
	inputRidge    = 1e-4
)

// Converter expresses models that were fitted on other bases of a schema as coefficients of one
// Basis, by least squares under its shares. It is safe for concurrent use.
type Converter struct {
	basis *Basis
	// cellMaps[column] and inputMaps[column] have a row for each cell and input. The product of a
	// row with a function of the code is the function's coefficient. A category has no cell map.
	cellMaps, inputMaps []linalg.Matrix
}

// NewConverter returns the converter to b.
func (b *Basis) NewConverter() *Converter {
	c := &Converter{
		basis:     b,
		cellMaps:  make([]linalg.Matrix, len(b.Columns)),
		inputMaps: make([]linalg.Matrix, len(b.Columns)),
	}
	for index, column := range b.Columns {
		if column.InputCount > 0 {
			penalty := mat.NewDense(column.InputCount, column.InputCount, nil)
			for input := range column.InputCount {
				penalty.Set(input, input, inputRidge)
			}
			c.inputMaps[index] = buildRegressionMap(column.Inputs, column.Shares, penalty)
		}
		if column.isNumeric {
			c.cellMaps[index] = column.buildKnotMap()
		}
	}
	return c
}

func (c *Column) buildKnotMap() linalg.Matrix {
	weights := make([]float64, len(c.Shares)-1)
	for level := range weights {
		weights[level] = math.Sqrt(c.Shares[level] + 1e-12)
	}
	floats.Scale(1/floats.Sum(weights), weights)
	differences := mat.NewDense(knotCount-1, knotCount, nil)
	for knot := range knotCount - 1 {
		differences.Set(knot, knot, -math.Sqrt(knotSmoothing))
		differences.Set(knot, knot+1, math.Sqrt(knotSmoothing))
	}
	var penalty mat.Dense
	penalty.Mul(differences.T(), differences)
	return buildRegressionMap(c.ValueCells.SliceColumns(0, knotCount), weights, &penalty)
}

// buildRegressionMap returns (XᵀWX + penalty)⁻¹XᵀW for the first len(weights) rows X of features.
func buildRegressionMap(features linalg.Matrix, weights []float64, penalty *mat.Dense) linalg.Matrix {
	design := mat.NewDense(len(weights), features.ColumnCount, nil)
	weighted := mat.NewDense(features.ColumnCount, len(weights), nil)
	for row, weight := range weights {
		for index, feature := range features.Row(row) {
			design.Set(row, index, float64(feature))
			weighted.Set(index, row, weight*float64(feature))
		}
	}
	var system, solution mat.Dense
	system.Mul(weighted, design)
	system.Add(&system, penalty)
	// The penalty makes the system positive definite, so the only possible error is a warning.
	_ = solution.Solve(&system, weighted)
	result := linalg.NewMatrix(features.ColumnCount, len(weights))
	for index, value := range solution.RawMatrix().Data {
		result.Data[index] = float32(value)
	}
	return result
}

// ConvertLogit returns the coefficients of model.Logits[index], without the intercept. The value
// cells of each column have mean zero, so the results for different models are comparable.
func (c *Converter) ConvertLogit(model *Model, index int) Coefficients {
	logit := &model.Logits[index]
	effects := make([][]float32, len(logit.Codes))
	for column, codes := range logit.Codes {
		effects[column] = convertIntegers(codes, softlabel.LogitUnit)
	}
	coefficients := Coefficients{Cells: make([]float64, c.basis.CellCount)}
	if len(logit.Pairs) > 0 && c.basis.PairCount > 0 {
		coefficients.Pairs = c.convertPairs(model, logit, effects)
	}
	for column := range effects {
		if column != c.basis.LabelIndex {
			c.convertEffects(coefficients.Cells, column, effects[column])
		}
	}
	return coefficients
}

func convertIntegers(integers []int16, unit float32) []float32 {
	values := make([]float32, len(integers))
	for index, integer := range integers {
		values[index] = float32(integer) / unit
	}
	return values
}

// convertPairs returns the pair weights. The model's inputs do not have mean zero under the basis's
// shares, so its pairs also hold main effects, which are added to effects[column][code].
func (c *Converter) convertPairs(model *Model, logit *Logit, effects [][]float32) []float64 {
	inputCount := len(slices.Concat(model.Inputs...))
	weights := linalg.NewMatrix(inputCount, inputCount)
	unit := float32(math.Ldexp(1, -logit.PairExponent))
	pairIndex := 0
	for first, second := range iteratePairs(model.countInputs()) {
		weights.Row(first)[second] = float32(logit.Pairs[pairIndex]) * unit
		weights.Row(second)[first] = weights.Row(first)[second]
		pairIndex++
	}
	var inputs [][]float32
	var means []float32
	projection := linalg.NewMatrix(inputCount, c.basis.InputCount)
	for index, column := range c.basis.Columns {
		for _, integers := range model.Inputs[index] {
			input := convertIntegers(integers, InputUnit)
			mean := centerValues(input, column.Shares)
			for target := range column.InputCount {
				projection.Row(len(inputs))[column.InputOffset+target] = linalg.Dot(
					input,
					c.inputMaps[index].Row(target),
				)
			}
			inputs = append(inputs, input)
			means = append(means, mean)
		}
	}
	input := 0
	for column, count := range model.countInputs() {
		for range count {
			linalg.AddScaled(effects[column], inputs[input], linalg.Dot(weights.Row(input), means))
			input++
		}
	}
	product := linalg.NewMatrix(inputCount, c.basis.InputCount)
	linalg.Multiply(product, weights, projection)
	converted := linalg.NewMatrix(c.basis.InputCount, c.basis.InputCount)
	linalg.AddTransposedProduct(converted, projection, product)
	pairs := make([]float64, 0, c.basis.PairCount)
	for first, second := range c.basis.IteratePairs() {
		pairs = append(pairs, float64(converted.Row(second)[first]))
	}
	return pairs
}

// centerValues subtracts the weighted mean of the first len(weights) values from all, and returns it.
func centerValues(values []float32, weights []float64) float32 {
	sum := 0.0
	for index, weight := range weights {
		sum += weight * float64(values[index])
	}
	mean := float32(sum / (floats.Sum(weights) + 1e-30))
	for index := range values {
		values[index] -= mean
	}
	return mean
}

// convertEffects writes the cells of a column whose main effect for each code is effects.
func (c *Converter) convertEffects(allCells []float64, index int, effects []float32) {
	column := &c.basis.Columns[index]
	cells := column.SliceCells(allCells)
	missingCode := len(effects) - 1
	centerValues(effects, column.Shares[:missingCode])
	cells[len(cells)-1] = float64(effects[missingCode])
	for cell := range len(cells) - 1 {
		if column.isNumeric {
			cells[cell] = float64(linalg.Dot(c.cellMaps[index].Row(cell), effects))
		} else {
			cells[cell] = float64(effects[cell])
		}
	}
}
