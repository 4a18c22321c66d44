package labelmodel

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// interceptSD is the prior standard deviation of an intercept around the log odds of its class.
	interceptSD = 4
	// maxBlockSize bounds the cubic cost of decorrelating the main effects.
	maxBlockSize = 512
	// maxMomentRowCount bounds the rows from which second moments are estimated.
	maxMomentRowCount = 20_000
)

// Design defines the features of one fit, whose weights have a standard normal prior and are nearly
// uncorrelated in the rows. They are the blocks of main effects, followed by the products of each two
// scores, where the scores are the leading principal components of the inputs.
type Design struct {
	Basis  *Basis
	Blocks []Block
	// ScoreCount scores give ScoreCount·(ScoreCount+1)/2 features: for each score, its products with
	// the earlier scores, and then its square over √2.
	ScoreCount int
	// Moments holds the mean square of each feature, under the row weights of NewDesign.
	Moments []float64

	inputs inputTable
	// projection converts a row of inputs to its scores.
	projection linalg.Matrix
	// features holds buildFeatures of each column.
	features []linalg.Matrix
}

// Block is the main effects of consecutive columns, rotated to the eigenvectors of their second
// moments. The first block also holds the intercept.
type Block struct {
	// The block's features have the indexes [Start, End).
	Start, End int
	Columns    []int
	// rotation has an eigenvector in each row.
	rotation linalg.Matrix
}

// NewDesign returns a design with main effects only. rowWeights has an element for each row.
func (b *Basis) NewDesign(columns [][]byte, rowWeights []float32) *Design {
	d := &Design{Basis: b, inputs: newInputTable(b.quantizeInputs()), features: make([]linalg.Matrix, len(b.Columns))}
	block := Block{End: 1}
	for index := range b.Columns {
		column := &b.Columns[index]
		if index == b.LabelIndex {
			continue
		}
		if block.End-block.Start+column.CellCount > maxBlockSize {
			d.addBlock(block, columns, rowWeights)
			block = Block{Start: block.End, End: block.End}
		}
		d.features[index] = column.buildFeatures()
		block.Columns = append(block.Columns, index)
		block.End += column.CellCount
	}
	d.addBlock(block, columns, rowWeights)
	return d
}

// getFeatureOffset returns the index, before rotation, of a column's first feature. The intercept has index 0.
func (d *Design) getFeatureOffset(column int) int { return 1 + d.Basis.Columns[column].CellOffset }

func (d *Design) addBlock(block Block, columns [][]byte, rowWeights []float32) {
	size := block.End - block.Start
	moments := linalg.NewMatrix(size, size)
	buffer := linalg.NewMatrix(ChunkSize, size)
	rowWeights = normalizeWeights(rowWeights)
	for start := 0; start < len(rowWeights); start += ChunkSize {
		chunk := buffer.SliceRows(0, min(ChunkSize, len(rowWeights)-start))
		for row := range chunk.RowCount {
			features := chunk.Row(row)
			features[0] = interceptSD
			for _, column := range block.Columns {
				copy(
					features[d.getFeatureOffset(column)-block.Start:],
					d.features[column].Row(int(columns[column][start+row])),
				)
			}
			linalg.Scale(features, float32(math.Sqrt(float64(rowWeights[start+row]))))
		}
		linalg.AddLowerScatter(moments, chunk)
	}
	eigenvalues, eigenvectors := linalg.DecomposeSymmetric(moments)
	for _, eigenvalue := range eigenvalues {
		d.Moments = append(d.Moments, max(eigenvalue, 0))
	}
	block.rotation = eigenvectors
	d.Blocks = append(d.Blocks, block)
}

// normalizeWeights returns the weights of the rows that estimate moments, scaled to a sum of 1.
func normalizeWeights(rowWeights []float32) []float32 {
	normalized := slices.Clone(rowWeights[:min(len(rowWeights), maxMomentRowCount)])
	sum := 1e-30
	for _, weight := range normalized {
		sum += float64(weight)
	}
	linalg.Scale(normalized, float32(1/sum))
	return normalized
}

// CountMainFeatures returns the number of features in Blocks.
func (d *Design) CountMainFeatures() int { return 1 + d.Basis.CellCount }

// ComputeBlockFeatures returns the summands of a block's features: a constant, and a row for each
// code of each of block.Columns.
func (d *Design) ComputeBlockFeatures(block *Block) (constant []float32, codeFeatures []linalg.Matrix) {
	inverse := block.rotation.Transpose()
	constant = make([]float32, inverse.ColumnCount)
	if block.Start == 0 {
		linalg.AddScaled(constant, inverse.Row(0), interceptSD)
	}
	for _, column := range block.Columns {
		features := d.features[column]
		offset := d.getFeatureOffset(column) - block.Start
		rotated := linalg.NewMatrix(features.RowCount, inverse.ColumnCount)
		linalg.Multiply(rotated, features, inverse.SliceRows(offset, offset+features.ColumnCount))
		codeFeatures = append(codeFeatures, rotated)
	}
	return constant, codeFeatures
}

// unrotateWeights returns the weights of the intercept and of each column's buildFeatures.
func (d *Design) unrotateWeights(weights []float64) []float64 {
	unrotated := make([]float64, d.CountMainFeatures())
	for _, block := range d.Blocks {
		addTransposedProduct(unrotated[block.Start:block.End], block.rotation, weights[block.Start:block.End])
	}
	return unrotated
}

// buildScoreMatrix returns the lower triangular M for which a row's pair term is scoresᵀ·M·scores.
func (d *Design) buildScoreMatrix(weights []float64) linalg.Matrix {
	matrix := linalg.NewMatrix(d.projection.ColumnCount, d.projection.ColumnCount)
	weights = weights[d.CountMainFeatures():]
	for score := range d.ScoreCount {
		for other, weight := range weights[:score+1] {
			matrix.Row(score)[other] = float32(weight)
		}
		matrix.Row(score)[score] /= math.Sqrt2
		weights = weights[score+1:]
	}
	return matrix
}

// ConvertWeights returns the coefficients of the logit offset + weights·features.
func (d *Design) ConvertWeights(offset float64, weights []float64) Coefficients {
	unrotated := d.unrotateWeights(weights)
	coefficients := Coefficients{
		Intercept: offset + interceptSD*unrotated[0],
		Cells:     make([]float64, d.Basis.CellCount),
		Pairs:     make([]float64, 0, d.Basis.PairCount),
	}
	for index, column := range d.Basis.Columns {
		copy(
			column.SliceCells(coefficients.Cells),
			multiplyVector(column.priorFactor, unrotated[d.getFeatureOffset(index):]),
		)
	}
	projected := linalg.NewMatrix(d.projection.RowCount, d.projection.ColumnCount)
	matrix := linalg.NewMatrix(d.Basis.InputCount, d.Basis.InputCount)
	if d.ScoreCount > 0 {
		linalg.Multiply(projected, d.projection, d.buildScoreMatrix(weights))
		linalg.Multiply(matrix, projected, d.projection.Transpose())
		linalg.Scale(matrix.Data, InputUnit*InputUnit)
		d.addOwnProducts(&coefficients, matrix)
	}
	for first, second := range d.Basis.IteratePairs() {
		coefficients.Pairs = append(coefficients.Pairs, float64(matrix.Row(first)[second]+matrix.Row(second)[first]))
	}
	return coefficients
}

// ConvertMainEffects returns the weights for which ConvertWeights, with the offset
// coefficients.Intercept, gives the main effects of coefficients.
func (d *Design) ConvertMainEffects(coefficients Coefficients) []float64 {
	unrotated := make([]float64, d.CountMainFeatures())
	for index, column := range d.Basis.Columns {
		if index != d.Basis.LabelIndex {
			ones := slices.Repeat([]float64{1}, column.CellCount)
			copy(
				unrotated[d.getFeatureOffset(index):],
				solveLeastSquares(column.priorFactor, ones, column.SliceCells(coefficients.Cells)),
			)
		}
	}
	weights := make([]float64, len(d.Moments))
	d.rotateVector(weights, unrotated)
	return weights
}

func (d *Design) rotateVector(rotated, unrotated []float64) {
	for _, block := range d.Blocks {
		copy(rotated[block.Start:], multiplyVector(block.rotation, unrotated[block.Start:block.End]))
	}
}

// addOwnProducts moves the products of two inputs of one column to that column's main effect.
func (d *Design) addOwnProducts(coefficients *Coefficients, matrix linalg.Matrix) {
	for _, column := range d.Basis.Columns {
		if column.InputCount == 0 {
			continue
		}
		effects := make([]float64, len(column.Shares))
		for code := range effects {
			inputs := column.Inputs.Row(code)
			for index, input := range inputs {
				effects[code] += float64(
					input * linalg.Dot(inputs, matrix.Row(column.InputOffset + index)[column.InputOffset:]),
				)
			}
		}
		column.addEffects(coefficients, effects)
	}
}
