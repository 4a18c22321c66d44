package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	gaussianRank = 64
	// gaussianWidening makes the classes overlap, so that the view shows where the vote's boundaries are.
	gaussianWidening = 1.2
)

// gaussian is the consensus distribution of one class's features.
type gaussian struct {
	mean []float32
	// loadings holds orthogonal rows, the longest first.
	loadings linalg.Matrix
}

// fitGaussian takes the moments of more than 2*colluderCount holders.
func fitGaussian(holders []moments, colluderCount int) gaussian {
	means := make([][]float32, len(holders))
	covariances := make([][]float32, len(holders))
	for index, holder := range holders {
		means[index] = holder.Mean
		covariances[index] = holder.Covariance
	}
	// A pooled covariance would let one publisher's variance choose all the components.
	consensus := moments{winsorizeVectors(means, colluderCount), winsorizeVectors(covariances, colluderCount)}
	_, components := linalg.DecomposeSymmetric(consensus.expandCovariance())
	components = components.SliceRows(0, gaussianRank)
	columns := components.Transpose()
	projectOffset := func(holder moments) linalg.Matrix {
		offset := slices.Clone(holder.Mean)
		linalg.AddScaled(offset, consensus.Mean, -1)
		return multiplyMatrices(linalg.WrapMatrix(offset, 1, featureCount), columns)
	}
	for index, holder := range holders {
		means[index] = projectOffset(holder).Data
	}
	correction := linalg.WrapMatrix(winsorizeVectors(means, colluderCount), 1, gaussianRank)
	linalg.AddProduct(linalg.WrapMatrix(consensus.Mean, 1, featureCount), correction, components)
	// Unlike a winsorized covariance, the square of a winsorized root is positive semidefinite.
	roots := make([][]float32, len(holders))
	parallel.RunTasks(len(holders), func(index int) {
		secondMoments := multiplyMatrices(components, multiplyMatrices(holders[index].expandCovariance(), columns))
		offset := projectOffset(holders[index])
		linalg.AddTransposedProduct(secondMoments, offset, offset)
		roots[index] = linalg.MapEigenvalues(secondMoments, func(value float64) float64 {
			return math.Sqrt(max(value, 0))
		}).Data
	})
	deviations, axes := linalg.DecomposeSymmetric(
		linalg.WrapMatrix(winsorizeVectors(roots, colluderCount), gaussianRank, gaussianRank),
	)
	for index, deviation := range deviations {
		linalg.Scale(axes.Row(index), float32(gaussianWidening*deviation))
	}
	return gaussian{consensus.Mean, multiplyMatrices(axes, components)}
}

func (g gaussian) buildTemplate(label byte) storedTemplate {
	mean := invertSpectra(linalg.WrapMatrix(g.mean, 1, featureCount))
	return quantizeTemplate(label, mean.Data, invertSpectra(g.loadings))
}
