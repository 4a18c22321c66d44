package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/mat"
)

// shrinkSingularValues denoises a table in place with the shrinker of Gavish and Donoho.
func (d domain) shrinkSingularValues(s scope, counts []float64, sigma float64) {
	axes, rowCount, size := slices.Collect(s.iterateAxes()), 1, 1
	for _, a := range axes {
		if size *= d.countBins(a); min(size, len(counts)/size) > min(rowCount, len(counts)/rowCount) {
			rowCount = size
		}
	}
	columnCount := len(counts) / rowCount
	table := mat.NewDense(rowCount, columnCount, counts)
	var svd mat.SVD
	if min(rowCount, columnCount) < int(tune("svdmin", 3)) || !svd.Factorize(table, mat.SVDThin) {
		return
	}
	values, m, n := svd.Values(nil), float64(rowCount-1), float64(columnCount-1)
	for index, value := range values[1:] {
		shrunk, y := 0.0, value/sigma
		if y > math.Sqrt(m)+math.Sqrt(n) {
			shrunk = sigma * math.Sqrt(math.Pow(y*y-m-n, 2)-4*m*n) / y
		}
		values[index+1] += tune("svd", 0) * (shrunk - value)
	}
	var left, right mat.Dense
	svd.UTo(&left)
	svd.VTo(&right)
	table.Product(&left, mat.NewDiagDense(len(values), values), right.T())
}
