package scan

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// limitRidge is lower than filterRidge, because limiting a direction removes no publisher's other directions.
	limitRidge = 25
	// rowsPerDirection bounds the number of directions in a cluster, and so the time of limiting them.
	rowsPerDirection = 8
	// spreadTolerance multiplies the honest standard deviation, which sampling noise alone exceeds.
	spreadTolerance = 1.5
)

// limitPublisherEnergies finds the directions in which each publisher has more energy than the cluster,
// and winsorizes the mean and the standard deviation of its rows along them. Privacy noise gives every
// generator such directions, so computePublisherScales must tolerate them, and a trigger can take their place.
//
// coordinates holds the rows of c in order, each multiplied by its element of rowScales.
func limitPublisherEnergies(c cluster, coordinates, rowScales linalg.Matrix, colluderCount int) {
	if colluderCount == 0 || len(c) <= 2*colluderCount {
		return
	}
	totalWeight := linalg.Dot(rowScales.Data, rowScales.Data)
	whitener := linalg.ComputeWhitener(computeMoments(coordinates, totalWeight), limitRidge)
	publisherRows, publisherScales := c.splitByPublisher(coordinates), c.splitByPublisher(rowScales)
	transposed := coordinates.Transpose()
	for publisher, rows := range publisherRows {
		scales := publisherScales[publisher].Data
		directions := findExcessDirections(rows, whitener, linalg.Dot(scales, scales))
		if directions.RowCount == 0 {
			continue
		}
		// transposed is a copy, so each publisher is compared with the others' unchanged rows.
		projections := linalg.NewMatrix(directions.RowCount, coordinates.RowCount)
		linalg.Multiply(projections, directions, transposed)
		changes := linalg.NewMatrix(directions.RowCount, rows.RowCount)
		for index := range directions.RowCount {
			values := c.splitByPublisher(linalg.WrapMatrix(projections.Row(index), coordinates.RowCount, 1))
			computeProjectionChanges(changes.Row(index), values, publisherScales, publisher, colluderCount)
		}
		linalg.AddTransposedProduct(rows, changes, computeDualBasis(directions))
	}
}

// findExcessDirections returns as unit rows the leading generalized eigenvectors of the moments of rows,
// relative to the moments that whitener whitens. Their eigenvalues exceed 1.
func findExcessDirections(rows, whitener linalg.Matrix, weight float32) linalg.Matrix {
	maxCount := min(rows.RowCount/rowsPerDirection, rows.ColumnCount)
	if maxCount == 0 {
		return linalg.Matrix{}
	}
	whitened := linalg.NewMatrix(rows.RowCount, rows.ColumnCount)
	linalg.Multiply(whitened, rows, whitener)
	energies, components := linalg.DecomposeSymmetric(computeMoments(whitened, weight))
	count := 0
	for count < maxCount && energies[count] > 1 {
		count++
	}
	if count == 0 {
		return linalg.Matrix{}
	}
	directions := linalg.NewMatrix(count, rows.ColumnCount)
	linalg.Multiply(directions, components.SliceRows(0, count), whitener.Transpose())
	for index := range count {
		linalg.Scale(directions.Row(index), 1/computeNorm(directions.Row(index)))
	}
	return directions
}

// computeProjectionChanges writes what must be added to values[publisher] so that its mean is in the
// honest range, and its standard deviation is at most spreadTolerance times an honest one.
// values are multiplied by scales.
func computeProjectionChanges(changes []float32, values, scales []linalg.Matrix, publisher, colluderCount int) {
	means, spreads := make([]float32, len(values)), make([]float32, len(values))
	for index, v := range values {
		weight := linalg.Dot(scales[index].Data, scales[index].Data)
		means[index] = linalg.Dot(v.Data, scales[index].Data) / weight
		variance := linalg.Dot(v.Data, v.Data)/weight - means[index]*means[index]
		spreads[index] = float32(math.Sqrt(float64(max(variance, 0))))
	}
	factor := float32(1)
	if _, maxSpread := findHonestRange(spreads, colluderCount); spreads[publisher] > spreadTolerance*maxSpread {
		factor = spreadTolerance * maxSpread / spreads[publisher]
	}
	lower, upper := findHonestRange(means, colluderCount)
	mean := means[publisher]
	copy(changes, values[publisher].Data)
	linalg.Combine(changes, factor-1, scales[publisher].Data, min(max(mean, lower), upper)-factor*mean)
}

// computeDualBasis returns for each unit row of directions the shortest vector whose projection is 1 on
// that row and 0 on the others. A change along the whitened direction would instead darken whole images.
func computeDualBasis(directions linalg.Matrix) linalg.Matrix {
	const ridge = 1e-4
	gram := linalg.NewMatrix(directions.RowCount, directions.RowCount)
	linalg.Multiply(gram, directions, directions.Transpose())
	duals := linalg.NewMatrix(directions.RowCount, directions.ColumnCount)
	linalg.Multiply(duals, linalg.InvertCovariance(gram, ridge), directions)
	return duals
}
