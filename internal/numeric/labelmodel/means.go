package labelmodel

import "cirrus.example/cirrus/internal/numeric/linalg"

// ComputeMeanFeatures returns the mean over the rows of the factor of each coefficient, so the mean
// logit of the rows is its inner product with a logit's Coefficients.
func (b *Basis) ComputeMeanFeatures(columns [][]byte) Coefficients {
	rowCount := len(columns[0])
	means := Coefficients{Intercept: 1, Cells: make([]float64, b.CellCount), Pairs: make([]float64, 0, b.PairCount)}
	inputs := linalg.NewMatrix(rowCount, b.InputCount)
	for index, column := range b.Columns {
		if index == b.LabelIndex {
			continue
		}
		shares := make([]float64, column.Inputs.RowCount)
		for row, code := range columns[index] {
			shares[code] += 1 / float64(rowCount)
			copy(inputs.Row(row)[column.InputOffset:], column.Inputs.Row(int(code)))
		}
		if column.hasCodeCells {
			copy(column.SliceCells(means.Cells), shares)
		} else {
			addTransposedProduct(column.SliceCells(means.Cells), column.CenteredCells, shares)
		}
	}
	products := linalg.NewMatrix(b.InputCount, b.InputCount)
	linalg.AddLowerScatter(products, inputs)
	for first, second := range b.IteratePairs() {
		means.Pairs = append(means.Pairs, float64(products.Row(second)[first])/float64(rowCount))
	}
	return means
}
