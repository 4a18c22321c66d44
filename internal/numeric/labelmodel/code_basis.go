package labelmodel

import (
	"iter"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
)

// NewCodeBasis returns a basis with one uncentered cell for each code. inputs[column][input][code] must
// be multiples of 1/InputUnit. The basis has no shares, so it supports neither Fit nor NewConverter.
func NewCodeBasis(tableSchema *schema.Schema, inputs [][][]float64) *Basis {
	b := newEmptyBasis(tableSchema)
	for index, columnInputs := range inputs {
		codeCount := countCodes(tableSchema, index)
		b.appendColumn(Column{
			CellCount:    codeCount,
			InputCount:   len(columnInputs),
			hasCodeCells: true,
			Inputs:       roundInputs(columnInputs, codeCount),
		})
	}
	return b
}

// GetInputLimit returns the largest number of inputs of one column.
func GetInputLimit(tableSchema *schema.Schema) int { return maxInputCount / len(tableSchema.Columns) }

// ListInputKeys identifies the inputs of one column across models that were fitted on different shares.
// The key of an indicator is its code, and that of a number's cosine is its index.
func (m *Model) ListInputKeys(tableSchema *schema.Schema, column int) []int {
	keys := make([]int, len(m.Inputs[column]))
	for index, input := range m.Inputs[column] {
		keys[index] = slices.Index(input, slices.Max(input))
		if tableSchema.Columns[column].IsNumeric() && input[len(input)-1] == 0 {
			keys[index] = index
		}
	}
	return keys
}

// BuildInput returns, for each code, the input with a key of ListInputKeys under the column's shares.
// A cosine that the shares do not define is zero.
func BuildInput(column *schema.Column, shares []float64, key int) []float64 {
	if key == column.LevelCount() {
		return buildIndicator(key, shares, missingInputScale)
	}
	input := make([]float64, len(shares))
	present := computePresentShares(shares)
	if !column.IsNumeric() {
		copy(input, buildIndicator(key, present, categoryInputScale))
	} else if cosines := buildCosineInputs(computeRanks(present), present); key < len(cosines) {
		copy(input, cosines[key])
	}
	return input
}

// IteratePairs yields the inputs of each element of Logit.Pairs, as Basis.IteratePairs does.
func (m *Model) IteratePairs() iter.Seq2[int, int] { return iteratePairs(m.countInputs()) }
