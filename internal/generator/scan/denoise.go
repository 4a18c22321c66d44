package scan

import (
	"math"
	"math/bits"

	"cirrus.example/cirrus/internal/imaging"
	"cirrus.example/cirrus/internal/linalg"
)

// listFeatureBands splits the leading features into bands of similar variance: by symmetry under
// a left-right mirror, and then into octaves of the order by frequency.
func listFeatureBands(dimension int) [][]int {
	const firstBandSize = 4
	bands := make([][]int, 2*bits.Len(featureCount))
	var coefficientCounts [2]uint
	for index := range dimension {
		band := 2 // The contrast joins the lowest symmetric frequencies.
		switch {
		case index < imaging.WarpParameterCount:
			band = imaging.ComputeWarpParity(index)
		case index >= poseSize:
			parity := coefficients[index-poseSize].column % 2
			band = 2*bits.Len(coefficientCounts[parity]/firstBandSize+1) + parity
			coefficientCounts[parity]++
		}
		bands[band] = append(bands[band], index)
	}
	return bands
}

// estimate is a released vector or matrix whose elements have noise of deviation sigma.
type estimate struct {
	values []float32
	sigma  float64
}

// denoiseCovariances denoises the lower triangles of square matrices jointly, in blocks of two bands.
func denoiseCovariances(covariances []estimate, dimension int) {
	bands := listFeatureBands(dimension)
	for bandIndex, rows := range bands {
		for otherIndex, columns := range bands[:bandIndex+1] {
			var block []int
			for _, row := range rows {
				for _, column := range columns {
					if otherIndex < bandIndex || column < row {
						block = append(block, max(row, column)*dimension+min(row, column))
					}
				}
			}
			denoiseJointly(covariances, block)
		}
		var diagonal []int
		for _, row := range rows {
			diagonal = append(diagonal, row*dimension+row)
		}
		denoiseJointly(covariances, diagonal)
	}
}

var ( //tune
	noiseFactor     = 1.0
	jointCovariance = 1.0
	jointMeans      = 1.0
	jointSpectrum   = 1.0
)

// denoiseJointly stacks the given elements of each estimate as one row of a matrix, and shrinks
// its singular values by the rule of Gavish and Donoho (2017). What several estimates share stands
// out of their independent noise sooner than it would in any one of them.
func denoiseJointly(estimates []estimate, elements []int) {
	if len(elements) == 0 {
		return
	}
	stacked := linalg.NewMatrix(len(estimates), len(elements))
	for row, estimate := range estimates {
		for column, element := range elements {
			stacked.Row(row)[column] = estimate.values[element] / float32(estimate.sigma)
		}
	}
	if len(estimates) <= len(elements) {
		stacked = shrinkSingularValues(stacked)
	} else {
		stacked = shrinkSingularValues(stacked.Transpose()).Transpose()
	}
	for row, estimate := range estimates {
		for column, element := range elements {
			estimate.values[element] = stacked.Row(row)[column] * float32(estimate.sigma)
		}
	}
}

// shrinkSingularValues denoises a wide matrix whose elements have noise of unit variance.
func shrinkSingularValues(m linalg.Matrix) linalg.Matrix {
	height, width := float64(m.RowCount), float64(m.ColumnCount)
	gram, denoised := linalg.NewMatrix(m.RowCount, m.RowCount), linalg.NewMatrix(m.RowCount, m.ColumnCount)
	linalg.Multiply(gram, m, m.Transpose())
	filter := linalg.MapEigenvalues(gram, func(energy float64) float64 {
		energy /= noiseFactor
		excess := energy - height - width
		if excess <= 2*math.Sqrt(height*width) {
			return 0
		}
		return math.Sqrt(max(0, excess*excess-4*height*width)) / energy
	})
	linalg.Multiply(denoised, filter, m)
	return denoised
}
