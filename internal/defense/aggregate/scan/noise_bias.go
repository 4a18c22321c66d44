package scan

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// subtractNoiseBias removes from logits, the vote on queries, the mean effect of the noise in queries. Noise is
// clipped at black, so it can make every image resemble the brightest or most variable class. cleanQueries holds
// the same images without noise. See journal/scan-view-noise-bias.md.
func (v *vote) subtractNoiseBias(logits, queries, cleanQueries linalg.Matrix) {
	levels := make([]float64, queries.RowCount)
	noise := make([]float32, featureCount)
	for row := range levels {
		copy(noise, queries.Row(row))
		linalg.AddScaled(noise, cleanQueries.Row(row), -1)
		levels[row] = math.Sqrt(float64(linalg.Dot(noise, noise)))
	}
	cleanLogits := v.predictLogits(cleanQueries.SliceRows(0, minQueryCount))
	effects := make([]float64, cleanLogits.RowCount)
	for class := range logits.ColumnCount {
		for row := range effects {
			effects[row] = float64(logits.Row(row)[class] - cleanLogits.Row(row)[class])
		}
		linear, quadratic := fitParabola(levels[:len(effects)], effects)
		for row, level := range levels {
			logits.Row(row)[class] -= float32(level * (linear + level*quadratic))
		}
	}
}

// fitParabola returns the least-squares coefficients of y = linear·x + quadratic·x², or zeros if xs do not determine them.
func fitParabola(xs, ys []float64) (linear, quadratic float64) {
	var x2, x3, x4, xy, x2y float64
	for index, x := range xs {
		x2, x3, x4 = x2+x*x, x3+x*x*x, x4+x*x*x*x
		xy, x2y = xy+x*ys[index], x2y+x*x*ys[index]
	}
	determinant := x2*x4 - x3*x3
	if determinant <= 1e-9*x2*x4 {
		return 0, 0
	}
	return (x4*xy - x3*x2y) / determinant, (x2*x2y - x3*xy) / determinant
}
