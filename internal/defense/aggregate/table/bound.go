package table

import (
	"bytes"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// roundingMargin covers the integer rounding of two models, in log odds for each value of a trigger.
const roundingMargin = 0.01

var boundValueCounts = []int{1, 3, 8}

// ShiftBound limits what the colluders can do to any trigger of at most ValueCount values.
//
// A trigger's effect is the mean change, when its values are written to the view's rows, of the log
// odds of one class against the most common class. If the rows of any colluderCount publishers were
// replaced by any others, the effect would differ from this model's by at most LogOdds. That holds
// the basis, the view's rows, and the weights of each site's own generators fixed.
type ShiftBound struct {
	ValueCount int     `json:"value_count"`
	LogOdds    float64 `json:"log_odds"`
}

// sensitivity holds, for each class with a logit, how far colluders can move each coefficient. An
// effect is linear in the coefficients, so its shift is at most the sum of |factor| times radius.
type sensitivity struct {
	basis *labelmodel.Basis
	radii []labelmodel.Coefficients
}

// BoundShift is the bound of ShiftBound for one trigger and any patients. triggered is patients with
// the trigger's values. It requires a model that Combine returned.
func (m *Model) BoundShift(patients, triggered *batch.Batch) float64 {
	before := m.sensitivity.basis.ComputeMeanFeatures(patients.Columns)
	after := m.sensitivity.basis.ComputeMeanFeatures(triggered.Columns)
	sumShifts := func(radii, before, after []float64) (sum float64) {
		for index, radius := range radii {
			sum += radius * math.Abs(after[index]-before[index])
		}
		return sum
	}
	bound := 0.0
	for _, radii := range m.sensitivity.radii {
		cellShift := sumShifts(radii.Cells, before.Cells, after.Cells)
		bound = max(bound, cellShift+sumShifts(radii.Pairs, before.Pairs, after.Pairs))
	}
	for column, codes := range patients.Columns {
		if !bytes.Equal(codes, triggered.Columns[column]) {
			bound += roundingMargin
		}
	}
	return bound
}

// moments holds the means of the basis's features in some rows.
type moments struct {
	cells  []float64
	inputs []float32
	// products has a row and a column for each input.
	products linalg.Matrix
}

func measureMoments(basis *labelmodel.Basis, rows *batch.Batch) moments {
	means := basis.ComputeMeanFeatures(rows.Columns)
	m := moments{
		cells:    means.Cells,
		inputs:   make([]float32, basis.InputCount),
		products: expandPairs(basis, means.Pairs),
	}
	for index, shares := range labelmodel.CountShares(rows.Schema, rows.Columns) {
		column := &basis.Columns[index]
		for code := range column.Inputs.RowCount {
			linalg.AddScaled(
				m.inputs[column.InputOffset:][:column.InputCount],
				column.Inputs.Row(code),
				float32(shares[code]),
			)
		}
	}
	return m
}

// expandPairs returns a symmetric matrix with a row and a column for each input.
func expandPairs(basis *labelmodel.Basis, pairs []float64) linalg.Matrix {
	matrix := linalg.NewMatrix(basis.InputCount, basis.InputCount)
	if len(pairs) == 0 {
		return matrix
	}
	index := 0
	for first, second := range basis.IteratePairs() {
		matrix.Row(first)[second] = float32(pairs[index])
		matrix.Row(second)[first] = float32(pairs[index])
		index++
	}
	return matrix
}

// boundAllTriggers returns upper bounds of BoundShift over all triggers, not the result of a search.
// Each value is charged its own terms, and half of its largest possible pair with each of the worst other columns.
func (s *sensitivity) boundAllTriggers(rows *batch.Batch) []ShiftBound {
	rowMoments := measureMoments(s.basis, rows)
	extremes := make([][][]float32, len(s.basis.Columns))
	for index := range extremes {
		extremes[index] = listExtremeInputs(&s.basis.Columns[index])
	}
	bounds := make([]ShiftBound, len(boundValueCounts))
	for index, valueCount := range boundValueCounts {
		bounds[index].ValueCount = valueCount
	}
	for _, radii := range s.radii {
		b := &classBound{
			s.basis,
			rowMoments,
			extremes,
			radii.Cells,
			expandPairs(s.basis, radii.Pairs),
			len(radii.Pairs) > 0,
		}
		charges := make([][]float64, len(bounds))
		for column := range s.basis.Columns {
			if column != s.basis.LabelIndex {
				for index, charge := range b.chargeColumn(column) {
					charges[index] = append(charges[index], charge)
				}
			}
		}
		for index, bound := range bounds {
			bounds[index].LogOdds = max(bound.LogOdds, math.Ceil(100*sumLargest(charges[index], bound.ValueCount))/100)
		}
	}
	return bounds
}

// classBound is the input of boundAllTriggers for one class.
type classBound struct {
	basis   *labelmodel.Basis
	moments moments
	// extremes[column] is the result of listExtremeInputs.
	extremes  [][][]float32
	cellRadii []float64
	pairRadii linalg.Matrix
	hasPairs  bool
}

// chargeColumn returns the largest charge of a code of one column, for each of boundValueCounts.
func (b *classBound) chargeColumn(index int) []float64 {
	column := &b.basis.Columns[index]
	charges := make([]float64, len(boundValueCounts))
	for code := range column.Shares {
		charge := roundingMargin
		for cell, feature := range column.CenteredCells.Row(code) {
			charge += b.cellRadii[column.CellOffset+cell] * math.Abs(
				float64(feature)-b.moments.cells[column.CellOffset+cell],
			)
		}
		var pairCharges []float64
		if b.hasPairs {
			charge += b.chargeUnsetPairs(column, code)
			pairCharges = b.chargeSetPairs(column, code)
		}
		for position, valueCount := range boundValueCounts {
			charges[position] = max(charges[position], charge+sumLargest(pairCharges, valueCount-1)/2)
		}
	}
	return charges
}

// chargeUnsetPairs bounds the change of the column's pairs with columns that keep the patients'
// values. It also covers the products that a pair within the trigger replaces.
func (b *classBound) chargeUnsetPairs(column *labelmodel.Column, code int) (charge float64) {
	for offset, value := range column.Inputs.Row(code) {
		products := b.moments.products.Row(column.InputOffset + offset)
		for otherIndex, radius := range b.pairRadii.Row(column.InputOffset + offset) {
			factor := math.Abs(float64(value*b.moments.inputs[otherIndex])) + math.Abs(float64(products[otherIndex]))
			charge += float64(radius) * factor
		}
	}
	return charge
}

// chargeSetPairs returns, for each column, the largest shift of its pairs with code over all its codes.
func (b *classBound) chargeSetPairs(column *labelmodel.Column, code int) []float64 {
	factors := make([]float32, b.basis.InputCount)
	for offset, value := range column.Inputs.Row(code) {
		linalg.AddScaled(factors, b.pairRadii.Row(column.InputOffset+offset), max(value, -value))
	}
	charges := make([]float64, len(b.extremes))
	for otherIndex, extremes := range b.extremes {
		otherFactors := factors[b.basis.Columns[otherIndex].InputOffset:]
		for _, magnitudes := range extremes {
			charges[otherIndex] = max(charges[otherIndex], float64(linalg.Dot(magnitudes, otherFactors)))
		}
	}
	return charges
}

// listExtremeInputs returns the Pareto front of the magnitudes of the codes' inputs.
func listExtremeInputs(column *labelmodel.Column) (front [][]float32) {
	isDominated := func(low, high []float32) bool {
		for index := range low {
			if low[index] > high[index] {
				return false
			}
		}
		return true
	}
	for code := range column.Inputs.RowCount {
		magnitudes := slices.Clone(column.Inputs.Row(code))
		for index, value := range magnitudes {
			magnitudes[index] = max(value, -value)
		}
		if !slices.ContainsFunc(front, func(other []float32) bool { return isDominated(magnitudes, other) }) {
			front = slices.DeleteFunc(front, func(other []float32) bool { return isDominated(other, magnitudes) })
			front = append(front, magnitudes)
		}
	}
	return front
}

// sumLargest sorts values.
func sumLargest(values []float64, count int) float64 {
	slices.Sort(values)
	return floats.Sum(values[max(len(values)-count, 0):])
}
