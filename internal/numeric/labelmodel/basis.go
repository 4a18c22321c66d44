// Package labelmodel is the logistic model of a table's label, which a site's generator and the
// consensus view share. A logit is a curve for each number, an effect for each category and missing
// flag, and a quadratic form in a few smooth inputs of each column. There are no bin edges and no
// selection of pairs, so the coefficients of different fits on one Basis are comparable.
//
// Rows are passed as columns of codes in schema order, with the label's column among them.
package labelmodel

import (
	"iter"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
)

// maxInputCount bounds the inputs of all columns, and so the number of pair weights.
const maxInputCount = 3 * schema.MaxColumnCount

// Basis defines the meaning of Coefficients. It is immutable.
type Basis struct {
	// Columns is in schema order. The label's entry has no cells and no inputs.
	Columns []Column
	// CellCount and PairCount are the lengths of Coefficients.Cells and Coefficients.Pairs.
	CellCount, InputCount, PairCount int
	// LogitCount is 1 for two classes, where class 0 has the logit zero. Otherwise it is ClassCount.
	LogitCount, ClassCount int
	LabelIndex             int
}

// Coefficients define one logit of a row: Intercept, plus each column's CenteredCells times its
// part of Cells, plus the product of each pair of inputs times its element of Pairs.
type Coefficients struct {
	Intercept float64
	Cells     []float64
	// Pairs is in the order of IteratePairs. An empty list stands for zeros.
	Pairs []float64
}

// CountShares returns the share of the rows that has each code of each column, the missing code included.
func CountShares(tableSchema *schema.Schema, columns [][]byte) [][]float64 {
	shares := make([][]float64, len(columns))
	for index, codes := range columns {
		shares[index] = make([]float64, tableSchema.Columns[index].LevelCount()+1)
		for _, code := range codes {
			shares[index][code]++
		}
		floats.Scale(1/float64(max(len(codes), 1)), shares[index])
	}
	return shares
}

// NewBasis returns the basis for rows with the given shares, in the layout of CountShares.
// categorySD is the prior standard deviation of a category's logit; it affects only fits.
func NewBasis(tableSchema *schema.Schema, shares [][]float64, categorySD float64) *Basis {
	return NewBasisWithFlags(tableSchema, shares, categorySD, categorySD)
}

// NewBasisWithFlags is NewBasis with the prior flagSD for categories of two values.
func NewBasisWithFlags(tableSchema *schema.Schema, shares [][]float64, categorySD, flagSD float64) *Basis {
	b := newEmptyBasis(tableSchema)
	for index := range shares {
		column := Column{Shares: shares[index]}
		if index != b.LabelIndex {
			levelSD := categorySD
			if tableSchema.Columns[index].LevelCount() == 2 {
				levelSD = flagSD
			}
			column = newColumn(
				shares[index],
				tableSchema.Columns[index].IsNumeric(),
				levelSD,
				GetInputLimit(tableSchema),
			)
		}
		b.appendColumn(column)
	}
	return b
}

func newEmptyBasis(tableSchema *schema.Schema) *Basis {
	return &Basis{
		LogitCount: CountLogits(tableSchema.ClassCount()),
		ClassCount: tableSchema.ClassCount(),
		LabelIndex: tableSchema.LabelIndex(),
	}
}

func (b *Basis) appendColumn(column Column) {
	column.CellOffset = b.CellCount
	column.InputOffset = b.InputCount
	b.Columns = append(b.Columns, column)
	b.PairCount += b.InputCount * column.InputCount
	b.CellCount += column.CellCount
	b.InputCount += column.InputCount
}

// CountLogits returns Basis.LogitCount.
func CountLogits(classCount int) int {
	if classCount == 2 {
		return 1
	}
	return classCount
}

// IteratePairs yields the indexes first < second of each two inputs of different columns.
func (b *Basis) IteratePairs() iter.Seq2[int, int] {
	inputCounts := make([]int, len(b.Columns))
	for index := range b.Columns {
		inputCounts[index] = b.Columns[index].InputCount
	}
	return iteratePairs(inputCounts)
}

func iteratePairs(inputCounts []int) iter.Seq2[int, int] {
	return func(yield func(first, second int) bool) {
		offset := 0
		for _, inputCount := range inputCounts {
			for second := offset; second < offset+inputCount; second++ {
				for first := range offset {
					if !yield(first, second) {
						return
					}
				}
			}
			offset += inputCount
		}
	}
}

// ComputeCellShares converts the result of CountShares to the share of the rows in each value cell,
// in the layout of Coefficients.Cells. Missing cells get zero.
func (b *Basis) ComputeCellShares(shares [][]float64) []float64 {
	cellShares := make([]float64, b.CellCount)
	for index, column := range b.Columns {
		addTransposedProduct(column.SliceCells(cellShares), column.ValueCells, shares[index])
	}
	return cellShares
}
