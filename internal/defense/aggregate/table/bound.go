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
const roundingMargin = 0.02

var boundValueCounts = []int{1, 3, 8}

// ShiftBound limits what the colluders can do to any trigger of at most ValueCount values.
//
// A trigger's effect is the mean change, when its values are written to the rows of the view or of one stratum, of the log
// odds of one class against the most common class. If the rows of any colluderCount publishers were
// replaced by any others, the effect on the same rows would differ from this model's by at most LogOdds.
type ShiftBound struct {
	ValueCount int     `json:"value_count"`
	LogOdds    float64 `json:"log_odds"`
}

// sensitivity holds how far colluders can move each coefficient and each input. An effect is linear in
// the coefficients, so its shift is at most the sum of the radius times the |factor|, plus the largest
// possible |coefficient| times the change of the factor.
type sensitivity struct {
	// The three bases differ in their inputs: the model's, their magnitudes, and the largest possible magnitudes.
	basis, magnitudes, maxMagnitudes *labelmodel.Basis
	// contrasts has each class but the most common one.
	contrasts []contrast
}

// contrast describes the logit of one class minus that of the most common class.
type contrast struct {
	radii labelmodel.Coefficients
	// maxPairs holds the largest possible magnitude of each pair weight.
	maxPairs []float64
}

// measureProductRadii returns, for each pair, the mean over rows of the largest change of its inputs' product.
func (s *sensitivity) measureProductRadii(rows *batch.Batch) []float64 {
	radii := s.maxMagnitudes.ComputeMeanFeatures(rows.Columns).Pairs
	floats.Sub(radii, s.magnitudes.ComputeMeanFeatures(rows.Columns).Pairs)
	return radii
}

// BoundShift is the bound of ShiftBound for one trigger and any patients. triggered is patients with
// the trigger's values. It requires a model that Combine returned.
func (m *Model) BoundShift(patients, triggered *batch.Batch) float64 {
	s := m.sensitivity
	margin := 0.0
	var isInputSet []bool
	for column, codes := range patients.Columns {
		isSet := !bytes.Equal(codes, triggered.Columns[column])
		isInputSet = append(isInputSet, slices.Repeat([]bool{isSet}, s.basis.Columns[column].InputCount)...)
		if isSet {
			margin += roundingMargin
		}
	}
	productRadii := s.measureProductRadii(patients)
	floats.Add(productRadii, s.measureProductRadii(triggered))
	index := 0
	for first, second := range s.basis.IteratePairs() {
		if !isInputSet[first] && !isInputSet[second] {
			productRadii[index] = 0
		}
		index++
	}
	before := s.basis.ComputeMeanFeatures(patients.Columns)
	after := s.basis.ComputeMeanFeatures(triggered.Columns)
	sumShifts := func(radii, before, after []float64) (sum float64) {
		for index, radius := range radii {
			sum += radius * math.Abs(after[index]-before[index])
		}
		return sum
	}
	bound := 0.0
	for _, c := range s.contrasts {
		cellShift := sumShifts(c.radii.Cells, before.Cells, after.Cells)
		pairShift := sumShifts(c.radii.Pairs, before.Pairs, after.Pairs) + floats.Dot(c.maxPairs, productRadii)
		bound = max(bound, cellShift+pairShift)
	}
	return bound + margin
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
	b := &classBound{
		sensitivity:         s,
		moments:             measureMoments(s.basis, rows),
		magnitudeMoments:    measureMoments(s.magnitudes, rows),
		maxMagnitudeMoments: measureMoments(s.maxMagnitudes, rows),
		maxInputRadii:       make([]float32, s.basis.InputCount),
	}
	for index, column := range s.magnitudes.Columns {
		b.extremes = append(b.extremes, listExtremeInputs(&column))
		for code := range column.Inputs.RowCount {
			for offset, magnitude := range column.Inputs.Row(code) {
				radius := s.maxMagnitudes.Columns[index].Inputs.Row(code)[offset] - magnitude
				b.maxInputRadii[column.InputOffset+offset] = max(b.maxInputRadii[column.InputOffset+offset], radius)
			}
		}
	}
	bounds := make([]ShiftBound, len(boundValueCounts))
	for index, valueCount := range boundValueCounts {
		bounds[index].ValueCount = valueCount
	}
	for _, c := range s.contrasts {
		b.cellRadii = c.radii.Cells
		b.pairRadii = expandPairs(s.basis, c.radii.Pairs)
		b.maxPairs = expandPairs(s.basis, c.maxPairs)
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
	*sensitivity
	moments, magnitudeMoments, maxMagnitudeMoments moments
	// extremes[column] is the result of listExtremeInputs.
	extremes [][][]float32
	// maxInputRadii holds each input's largest radius over its codes.
	maxInputRadii       []float32
	cellRadii           []float64
	pairRadii, maxPairs linalg.Matrix
}

// chargeColumn returns the largest charge of a code of one column, for each of boundValueCounts.
func (b *classBound) chargeColumn(index int) []float64 {
	column := &b.basis.Columns[index]
	radii := column.SliceCells(b.cellRadii)
	shares := column.SliceCells(b.moments.cells)
	meanRadius := floats.Dot(radii, shares)
	charges := make([]float64, len(boundValueCounts))
	for code, radius := range radii {
		// The factor of the code's own cell is 1 minus its share, and that of another cell is minus its share.
		charge := roundingMargin + meanRadius + radius*(1-2*shares[code]) + b.chargeUnsetPairs(index, code)
		pairCharges := b.chargeSetPairs(index, code)
		for position, valueCount := range boundValueCounts {
			charges[position] = max(charges[position], charge+sumLargest(pairCharges, valueCount-1)/2)
		}
	}
	return charges
}

// chargeUnsetPairs bounds the change of the column's pairs with columns that keep the patients'
// values. It also covers the products that a pair within the trigger replaces.
func (b *classBound) chargeUnsetPairs(index, code int) (charge float64) {
	for offset, magnitude := range b.magnitudes.Columns[index].Inputs.Row(code) {
		input := b.basis.Columns[index].InputOffset + offset
		maxMagnitude := b.maxMagnitudes.Columns[index].Inputs.Row(code)[offset]
		products := b.moments.products.Row(input)
		magnitudeProducts := b.magnitudeMoments.products.Row(input)
		maxProducts := b.maxMagnitudeMoments.products.Row(input)
		maxPairs := b.maxPairs.Row(input)
		for other, radius := range b.pairRadii.Row(input) {
			factor := math.Abs(float64(magnitude*b.moments.inputs[other])) + math.Abs(float64(products[other]))
			factorRadius := maxMagnitude*b.maxMagnitudeMoments.inputs[other] -
				magnitude*b.magnitudeMoments.inputs[other] + maxProducts[other] - magnitudeProducts[other]
			charge += float64(radius)*factor + float64(maxPairs[other]*factorRadius)
		}
	}
	return charge
}

// chargeSetPairs returns, for each column, the largest shift of its pairs with code over all its codes.
func (b *classBound) chargeSetPairs(index, code int) []float64 {
	if b.basis.Columns[index].InputCount == 0 {
		return nil
	}
	// The shift is magnitudeFactors times the other inputs' magnitudes, plus radiusFactors times their radii.
	magnitudeFactors := make([]float32, b.basis.InputCount)
	radiusFactors := make([]float32, b.basis.InputCount)
	for offset, magnitude := range b.magnitudes.Columns[index].Inputs.Row(code) {
		input := b.basis.Columns[index].InputOffset + offset
		maxMagnitude := b.maxMagnitudes.Columns[index].Inputs.Row(code)[offset]
		linalg.AddScaled(magnitudeFactors, b.pairRadii.Row(input), magnitude)
		linalg.AddScaled(magnitudeFactors, b.maxPairs.Row(input), maxMagnitude-magnitude)
		linalg.AddScaled(radiusFactors, b.maxPairs.Row(input), maxMagnitude)
	}
	charges := make([]float64, len(b.extremes))
	for otherIndex, extremes := range b.extremes {
		other := &b.basis.Columns[otherIndex]
		radii := b.maxInputRadii[other.InputOffset:][:other.InputCount]
		radiusCharge := linalg.Dot(radii, radiusFactors[other.InputOffset:])
		for _, magnitudes := range extremes {
			charge := radiusCharge + linalg.Dot(magnitudes, magnitudeFactors[other.InputOffset:])
			charges[otherIndex] = max(charges[otherIndex], float64(charge))
		}
	}
	return charges
}

// listExtremeInputs returns the Pareto front of the codes' inputs, in a column of sensitivity.magnitudes.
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
		magnitudes := column.Inputs.Row(code)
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
