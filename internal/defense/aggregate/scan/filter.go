package scan

import (
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// filterRidge is the variance, in squared gray levels, below which a direction is insignificant.
	filterRidge         = 400
	powerIterationCount = 8
)

// computePublisherScales is a spectral filter. It finds the direction in which each publisher's rows
// stand out most, and divides their energy (sum of squares) along it by the colluderCount+1-th largest
// of any publisher, which colluders cannot raise above an honest value. It returns a factor for each
// publisher's rows: 1 up to the median of those ratios, and in inverse proportion above it.
//
// coordinates holds the rows of c in order. They are not centered, because colluders move the mean.
func computePublisherScales(c cluster, coordinates linalg.Matrix, totalWeight float32, colluderCount int) []float32 {
	whitened := linalg.NewMatrix(coordinates.RowCount, coordinates.ColumnCount)
	linalg.Multiply(
		whitened,
		coordinates,
		linalg.ComputeWhitener(computeMoments(coordinates, totalWeight), filterRidge),
	)
	publisherRows := c.splitByPublisher(whitened)
	directions := linalg.NewMatrix(len(c), whitened.ColumnCount)
	for publisher, rows := range publisherRows {
		findDominantDirection(directions.Row(publisher), rows)
	}
	energies := computeEnergies(publisherRows, directions)
	ratios := make([]float32, len(c))
	honestRank := len(c) - 1 - colluderCount
	for publisher := range ratios {
		others := energies.Row(publisher)
		energy := others[publisher]
		slices.Sort(others)
		ratios[publisher] = (1 + energy) / (1 + others[honestRank])
	}
	// Sampling noise alone gives honest publishers ratios of 4 to 10, depending on their row counts.
	maxRatio := max(slices.Sorted(slices.Values(ratios))[min(len(c)/2, honestRank)], 1)
	scales := make([]float32, len(c))
	for publisher, ratio := range ratios {
		scales[publisher] = min(maxRatio/ratio, 1)
	}
	return scales
}

// splitByPublisher returns a view of each publisher's part of rows.
func (c cluster) splitByPublisher(rows linalg.Matrix) []linalg.Matrix {
	parts := make([]linalg.Matrix, len(c))
	start := 0
	for publisher, examples := range c {
		parts[publisher] = rows.SliceRows(start, start+len(examples))
		start += len(examples)
	}
	return parts
}

// findDominantDirection estimates the first right singular vector of rows by power iteration.
func findDominantDirection(direction []float32, rows linalg.Matrix) {
	moments := linalg.NewMatrix(len(direction), len(direction))
	previous := linalg.NewMatrix(1, len(direction))
	linalg.AddTransposedProduct(moments, rows, rows)
	for row := range rows.RowCount {
		if computeNorm(rows.Row(row)) > computeNorm(direction) {
			copy(direction, rows.Row(row))
		}
	}
	for range powerIterationCount {
		copy(previous.Data, direction)
		linalg.Multiply(linalg.WrapMatrix(direction, 1, len(direction)), previous, moments)
		orthonormalizeRows(linalg.WrapMatrix(direction, 1, len(direction)))
	}
}

// computeEnergies returns one row for each direction, and one column for each publisher.
func computeEnergies(publisherRows []linalg.Matrix, directions linalg.Matrix) linalg.Matrix {
	energies := linalg.NewMatrix(len(publisherRows), directions.RowCount)
	transposed := directions.Transpose()
	var buffer []float32
	for publisher, rows := range publisherRows {
		buffer = slices.Grow(buffer, rows.RowCount*directions.RowCount)
		projections := linalg.WrapMatrix(buffer, rows.RowCount, directions.RowCount)
		linalg.Multiply(projections, rows, transposed)
		linalg.MultiplyElements(projections.Data, projections.Data)
		for row := range rows.RowCount {
			linalg.AddScaled(energies.Row(publisher), projections.Row(row), 1)
		}
	}
	return energies.Transpose()
}
