package scan

import (
	"math"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	maxRank = 48
	// covarianceClipFactor is the clipping norm of a scatter matrix, in radii.
	covarianceClipFactor = 0.8
	// latentScale restores the spread that clipping removes.
	latentScale = 1.4
	// Multiples of size·sigma² and of its root: what is subtracted from a squared eigenvalue, and
	// the smallest eigenvalue that is kept.
	eigenvalueShrinkage = 2.8
	eigenvalueFloor     = 0.3
)

// subspace holds the leading eigenpairs of one component's covariance, one direction in each row.
type subspace struct {
	variances  []float64
	directions linalg.Matrix
}

// fitSubspaces releases each group's covariance over the leading features. A group's covariance
// is the class's pooled one, plus the part of their difference that stands out of the noise.
func (f *classFit) fitSubspaces(dimension int) []subspace {
	clipNorm := covarianceClipFactor * f.releaseRadius("covariance radius", dimension)
	share := f.accountant.RemainingShare() - textureShare
	scatters, sigma := f.getResiduals(dimension).ReleaseScatters(f.accountant, "covariances", share, clipNorm)

	pooled := linalg.NewMatrix(dimension, dimension)
	pooledSigma := sigma * math.Sqrt(float64(len(scatters))) / f.rowCount
	for _, scatter := range scatters {
		linalg.AddScaled(pooled.Data, scatter.Data, float32(1/f.rowCount))
	}
	pooled = shrinkEigenvalues(pooled, pooledSigma)
	subspaces := make([]subspace, len(scatters))
	parallel.RunTasks(len(scatters), func(group int) {
		scatter := scatters[group]
		covariance := pooled
		if len(scatters) > 1 {
			linalg.Combine(scatter.Data, float32(1/f.counts[group]), pooled.Data, -1)
			covariance = shrinkEigenvalues(scatter, sigma/f.counts[group])
			linalg.AddScaled(covariance.Data, pooled.Data, 1)
		}
		variances, directions := linalg.DecomposeSymmetric(covariance)
		rank := 0
		floor := max(1e-4*variances[0], eigenvalueFloor*pooledSigma*math.Sqrt(float64(dimension)))
		for ; rank < maxRank && variances[rank] > floor; rank++ {
			variances[rank] = min(variances[rank], clipNorm*clipNorm)
		}
		subspaces[group] = subspace{variances[:rank], directions.SliceRows(0, rank)}
	})
	return subspaces
}

// shrinkEigenvalues removes most of the spectrum of a symmetric noise matrix whose elements have
// standard deviation sigma. That spectrum ends at ±2·sigma·√size.
func shrinkEigenvalues(matrix linalg.Matrix, sigma float64) linalg.Matrix {
	threshold := eigenvalueShrinkage * float64(matrix.RowCount) * sigma * sigma
	return linalg.MapEigenvalues(matrix, func(value float64) float64 {
		return math.Copysign(math.Sqrt(max(0, value*value-threshold)), value)
	})
}

// computeWarpJitter returns the deviation of independent noise in each warp parameter. It stands
// for the deformations that the subspace misses, in proportion to those that it holds.
func (s subspace) computeWarpJitter() []float32 {
	warpVariance := 0.0
	for index, variance := range s.variances {
		warp := s.directions.Row(index)[:imaging.WarpParameterCount]
		warpVariance += variance * float64(linalg.Dot(warp, warp)) / (warpWeight * warpWeight)
	}
	jitter := make([]float32, imaging.WarpParameterCount)
	for parameter := range jitter {
		jitter[parameter] = float32(
			warpJitterFactor * math.Sqrt(warpVariance) / imaging.ComputeWarpFrequency(parameter),
		)
	}
	return jitter
}

const warpJitterFactor = 0.5

// computeLoadings returns the change in pose and appearance for each standard normal latent.
func (s subspace) computeLoadings() (loadings []float32) {
	for index, variance := range s.variances {
		loading := decodeSharpened(s.directions.Row(index))
		linalg.Scale(loading, float32(latentScale*math.Sqrt(variance)))
		loadings = append(loadings, loading...)
	}
	return loadings
}
