package labelmodel

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// AddPairs returns a copy of a design of main effects with at most scoreCount scores. Each pair weight
// has the prior standard deviation pairSD. mainEffects is a fit without pairs.
func (d *Design) AddPairs(
	columns [][]byte,
	rowWeights []float32,
	mainEffects []Coefficients,
	scoreCount int,
	pairSD float64,
) *Design {
	rowWeights = normalizeWeights(rowWeights)
	columns = SliceColumns(columns, 0, len(rowWeights))
	extended := *d
	reduction := d.Basis.buildReduction(mainEffects)
	extended.setProjection(reduction.Transpose())
	scores := extended.EncodeRows(columns).Scores.SliceColumns(0, reduction.RowCount)
	extended.ScoreCount = min(scoreCount, reduction.RowCount)
	if extended.ScoreCount == 0 {
		return d
	}
	moments := linalg.NewMatrix(reduction.RowCount, reduction.RowCount)
	linalg.AddLowerScatter(moments, scores)
	_, components := linalg.DecomposeSymmetric(moments)
	projection := linalg.NewMatrix(extended.ScoreCount, d.Basis.InputCount)
	linalg.Multiply(projection, components.SliceRows(0, extended.ScoreCount), reduction)
	linalg.Scale(projection.Data, float32(math.Sqrt(pairSD)))
	extended.setProjection(projection.Transpose())

	squares := extended.EncodeRows(columns).Scores
	for row, weight := range rowWeights {
		linalg.MultiplyElements(squares.Row(row), squares.Row(row))
		linalg.Scale(squares.Row(row), float32(math.Sqrt(float64(weight))))
	}
	moments = linalg.NewMatrix(squares.ColumnCount, squares.ColumnCount)
	linalg.AddLowerScatter(moments, squares)
	extended.Moments = slices.Clone(d.Moments)
	for score := range extended.ScoreCount {
		for _, moment := range moments.Row(score)[:score+1] {
			extended.Moments = append(extended.Moments, float64(moment))
		}
		extended.Moments[len(extended.Moments)-1] /= 2
	}
	return &extended
}

// setProjection pads a matrix with a row for each input and a column for each score to whole vectors.
func (d *Design) setProjection(projection linalg.Matrix) {
	d.ScoreCount = projection.ColumnCount
	d.projection = linalg.NewMatrix(projection.RowCount, padToVector(projection.ColumnCount))
	for input := range projection.RowCount {
		linalg.AddScaled(d.projection.Row(input)[:d.ScoreCount], projection.Row(input), 1.0/InputUnit)
	}
}

// isReduced reports whether the column's inputs give one score together.
func (c *Column) isReduced() bool { return !c.isNumeric && c.InputCount > 2 }

// CountScores returns the largest ScoreCount that AddPairs can give a design.
func (b *Basis) CountScores() (count int) {
	for _, column := range b.Columns {
		if column.isReduced() {
			count++
		} else {
			count += column.InputCount
		}
	}
	return count
}

// buildReduction returns combinations of the inputs, one in each row. A category with more than two
// inputs is reduced to its strongest main effect, or it would take most of the principal components.
func (b *Basis) buildReduction(mainEffects []Coefficients) linalg.Matrix {
	reduction := linalg.NewMatrix(b.InputCount, b.InputCount)
	rowCount := 0
	for _, column := range b.Columns {
		if !column.isReduced() {
			for input := range column.InputCount {
				reduction.Row(rowCount)[column.InputOffset+input] = 1
				rowCount++
			}
			continue
		}
		strongest := slices.MaxFunc(mainEffects, func(a, b Coefficients) int {
			return cmp.Compare(column.computeMeanSquare(column.ComputeCodeLogits(a.Cells)),
				column.computeMeanSquare(column.ComputeCodeLogits(b.Cells)))
		})
		direction := solveLeastSquares(column.Inputs, column.Shares, column.ComputeCodeLogits(strongest.Cells))
		floats.Scale(1/math.Sqrt(column.computeMeanSquare(multiplyVector(column.Inputs, direction))+1e-12), direction)
		for input, value := range direction {
			reduction.Row(rowCount)[column.InputOffset+input] = float32(value)
		}
		rowCount++
	}
	return reduction.SliceRows(0, rowCount)
}

func (c *Column) computeMeanSquare(values []float64) (meanSquare float64) {
	for code, value := range values {
		meanSquare += c.Shares[code] * value * value
	}
	return meanSquare
}
