package labelmodel

import (
	"math"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// Rows is the feature matrix of some rows, in factored form: a product with it costs one lookup for
// each column, and one small matrix product for the scores.
type Rows struct {
	Columns [][]byte
	// Scores has a row for each row, padded with zeros.
	Scores linalg.Matrix
}

// SliceColumns returns a view of the rows [start, end).
func SliceColumns(columns [][]byte, start, end int) [][]byte {
	sliced := make([][]byte, len(columns))
	for index, codes := range columns {
		sliced[index] = codes[start:end]
	}
	return sliced
}

// SelectRows returns a copy of the given rows.
func SelectRows(columns [][]byte, rows []uint32) [][]byte {
	selected := make([][]byte, len(columns))
	for index, codes := range columns {
		selected[index] = make([]byte, len(rows))
		for position, row := range rows {
			selected[index][position] = codes[row]
		}
	}
	return selected
}

// EncodeRows computes the scores of rows. The result aliases columns.
func (d *Design) EncodeRows(columns [][]byte) Rows {
	rows := Rows{Columns: columns, Scores: linalg.NewMatrix(len(columns[0]), d.projection.ColumnCount)}
	if d.ScoreCount == 0 {
		return rows
	}
	buffer := d.inputs.newBuffer()
	for start := 0; start < rows.Scores.RowCount; start += ChunkSize {
		end := min(start+ChunkSize, rows.Scores.RowCount)
		inputs := d.inputs.gatherInputs(buffer, columns, start, end).SliceColumns(0, d.Basis.InputCount)
		linalg.Multiply(rows.Scores.SliceRows(start, end), inputs, d.projection)
	}
	return rows
}

// ComputeCodeScores returns what each code of a column adds to a row's scores.
func (d *Design) ComputeCodeScores(column int) linalg.Matrix {
	c := &d.Basis.Columns[column]
	scores := linalg.NewMatrix(len(c.Shares), d.projection.ColumnCount)
	if d.ScoreCount > 0 {
		linalg.Multiply(scores, c.Inputs, d.projection.SliceRows(c.InputOffset, c.InputOffset+c.InputCount))
		linalg.Scale(scores.Data, InputUnit)
	}
	return scores
}

// Predictor is one vector of weights, expanded to tables.
type Predictor struct {
	Intercept float32
	// CodeLogits holds each column's main effects.
	CodeLogits [][256]float32
	// ScoreMatrix is the lower triangular M for which a row's pair terms are scoresᵀ·M·scores.
	ScoreMatrix linalg.Matrix
}

// NewPredictor returns the predictor of the logit offset + weights·features.
func (d *Design) NewPredictor(offset float64, weights []float64) *Predictor {
	unrotated := d.unrotateWeights(weights)
	p := &Predictor{
		Intercept:   float32(offset + interceptSD*unrotated[0]),
		CodeLogits:  make([][256]float32, len(d.features)),
		ScoreMatrix: d.buildScoreMatrix(weights),
	}
	for column, features := range d.features {
		for code, logit := range multiplyVector(features, unrotated[d.getFeatureOffset(column):]) {
			p.CodeLogits[column][code] = float32(logit)
		}
	}
	return p
}

// ComputeLogits writes the logit of each of rows.
func (p *Predictor) ComputeLogits(logits []float32, rows Rows) {
	for row := range logits {
		logits[row] = p.Intercept
	}
	for column, codes := range rows.Columns {
		table := &p.CodeLogits[column]
		for row, code := range codes[:len(logits)] {
			logits[row] += table[code]
		}
	}
	if p.ScoreMatrix.RowCount == 0 {
		return
	}
	buffer := linalg.NewMatrix(ChunkSize, p.ScoreMatrix.RowCount)
	for start := 0; start < len(logits); start += ChunkSize {
		scores := rows.Scores.SliceRows(start, min(start+ChunkSize, len(logits)))
		linalg.Multiply(buffer.SliceRows(0, scores.RowCount), scores, p.ScoreMatrix)
		for row := range scores.RowCount {
			logits[start+row] += linalg.Dot(buffer.Row(row), scores.Row(row))
		}
	}
}

// SumFeatures writes to sums the sum over rows of each feature times the row's element of factors.
func (d *Design) SumFeatures(sums []float64, rows Rows, factors []float32) {
	unrotated := make([]float64, d.CountMainFeatures())
	for column, codes := range rows.Columns {
		// Four histograms keep a nearly constant column from serializing the additions.
		var histograms [4][256]float64
		for row, code := range codes[:len(factors)] {
			histograms[row&3][code] += float64(factors[row])
		}
		for index := range histograms[1:] {
			floats.Add(histograms[0][:], histograms[index+1][:])
		}
		if column == d.Basis.LabelIndex {
			unrotated[0] = interceptSD * floats.Sum(histograms[0][:])
		}
		addTransposedProduct(unrotated[d.getFeatureOffset(column):], d.features[column], histograms[0][:])
	}
	d.rotateVector(sums, unrotated)
	if d.ScoreCount > 0 {
		d.sumProducts(sums[len(unrotated):], rows.Scores, factors)
	}
}

func (d *Design) sumProducts(sums []float64, scores linalg.Matrix, factors []float32) {
	width := scores.ColumnCount
	products := linalg.NewMatrix(width, width)
	buffer := linalg.NewMatrix(ChunkSize, width)
	for start := 0; start < len(factors); start += ChunkSize {
		chunk := scores.SliceRows(start, min(start+ChunkSize, len(factors)))
		for row := range chunk.RowCount {
			linalg.Combine(buffer.Row(row), 0, chunk.Row(row), factors[start+row])
		}
		linalg.AddTransposedProduct(products, buffer.SliceRows(0, chunk.RowCount), chunk)
	}
	for score := range d.ScoreCount {
		for other, product := range products.Row(score)[:score+1] {
			sums[other] = float64(product)
		}
		sums[score] /= math.Sqrt2
		sums = sums[score+1:]
	}
}
