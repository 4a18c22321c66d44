package scan

import (
	"math"

	"cirrus.example/cirrus/internal/imaging"
	"cirrus.example/cirrus/internal/linalg"
)

var ( //tune
	maxRank = 48.0
	// covarianceClipFactor is the clipping norm of a scatter matrix, in radii.
	covarianceClipFactor = 0.75
	// latentScale restores the spread that clipping removes.
	latentScale         = 1.4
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
func (f *classFit) releaseCovariances(dimension int) {
	clipNorm := covarianceClipFactor * f.releaseRadius("covariance radius", dimension)
	share := f.accountant.RemainingShare() - textureShare
	scatters, sigma := f.getResiduals(dimension).ReleaseScatters(f.accountant, "covariances", share, clipNorm)

	pooled, pooledSigma := linalg.NewMatrix(dimension, dimension), sigma*math.Sqrt(float64(len(scatters)))/f.rowCount
	for _, scatter := range scatters {
		linalg.AddScaled(pooled.Data, scatter.Data, float32(1/f.rowCount))
	}
	f.pooledCovariance, f.differences = estimate{pooled.Data, pooledSigma}, scatters
	differences := make([]estimate, len(scatters))
	for group, scatter := range scatters {
		linalg.Combine(scatter.Data, float32(1/f.counts[group]), pooled.Data, -1)
		differences[group] = estimate{scatter.Data, sigma / f.counts[group]}
	}
	denoiseCovariances(differences, dimension)
}

func (f *classFit) computeSubspaces() []subspace {
	subspaces := make([]subspace, len(f.differences))
	clipNorm, pooledSigma, dimension := f.radius, f.pooledCovariance.sigma, f.differences[0].RowCount
	for group, covariance := range f.differences {
		linalg.AddScaled(covariance.Data, f.pooledCovariance.values, 1)
		variances, directions := linalg.DecomposeSymmetric(covariance)
		rank, floor := 0, max(1e-4*variances[0], eigenvalueFloor*pooledSigma*math.Sqrt(float64(dimension)))
		for ; rank < int(maxRank) && variances[rank] > floor; rank++ {
			variances[rank] = min(variances[rank], clipNorm*clipNorm)
		}
		subspaces[group] = subspace{variances[:rank], directions.SliceRows(0, rank)}
	}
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

// computeLoadings returns the change in pose and appearance for each standard normal latent.
func (s subspace) computeLoadings() (loadings []float32) {
	for index, variance := range s.variances {
		loading := sharpen(s.directions.Row(index))
		linalg.Scale(loading, float32(latentScale*math.Sqrt(variance)))
		loadings = append(loadings, loading...)
	}
	return loadings
}

// fitTextureAmplitudes releases, for each group and pixel, the mean absolute part of the
// appearance that the group's mean and subspace do not explain.
func (f *classFit) fitTextureAmplitudes(subspaces []subspace, clipNorm float64) [][]float32 {
	encoders := make([]func(linalg.Matrix, []uint32), len(subspaces))
	for group, subspace := range subspaces {
		encoders[group] = f.newTextureEncoder(f.means.Row(group), subspace.directions)
	}
	source := f.getResiduals(imaging.Size)
	source.Encode = func(vectors linalg.Matrix, group int, rows []uint32) { encoders[group](vectors, rows) }
	sums, sigma := source.ReleaseSums(f.accountant, "texture amplitudes", f.accountant.RemainingShare(), clipNorm)

	scratch := workspaces.Get().(*workspace)
	defer workspaces.Put(scratch)
	amplitudes := make([][]float32, len(subspaces))
	for group, count := range f.counts {
		sum, mean := make([]float32, featureCount), make([]float32, featureCount)
		scratch.dct.Transform(scratch.block[:], sums.Row(group), imaging.Side)
		for index, coefficient := range coefficients {
			sum[poseSize+index] = scratch.block[coefficient.row*imaging.Side+coefficient.column]
		}
		shrinkBands(sum, sigma)
		addClippedMean(mean, sum, count, clipNorm)
		for index, coefficient := range coefficients {
			mean[poseSize+index] *= coefficient.weight
		}
		amplitudes[group] = decodeFeatures(mean)[poseSize:]
		for pixel, amplitude := range amplitudes[group] {
			amplitudes[group][pixel] = max(amplitude, 0)
		}
	}
	return amplitudes
}

func (f *classFit) newTextureEncoder(mean []float32, directions linalg.Matrix) func(linalg.Matrix, []uint32) {
	template, projector := decodeFeatures(mean)[poseSize:], directions.Transpose()
	directionImages := linalg.NewMatrix(directions.RowCount, imaging.Size)
	for index := range directions.RowCount {
		copy(directionImages.Row(index), decodeFeatures(directions.Row(index))[poseSize:])
	}
	return func(textures linalg.Matrix, rows []uint32) {
		scratch := workspaces.Get().(*workspace)
		defer workspaces.Put(scratch)
		// The coordinates are dead once the appearances exist, so their memory is reused.
		residuals := scratch.coordinates.SliceRows(0, len(rows)).SliceColumns(0, directions.ColumnCount)
		latents := scratch.coordinates.SliceRows(0, len(rows)).SliceColumns(imaging.Size, imaging.Size+directions.RowCount)
		appearances := f.images.encodeResiduals(scratch, residuals, rows, mean)
		linalg.Multiply(latents, residuals, projector)
		linalg.Multiply(textures, latents, directionImages)
		for index := range rows {
			texture := textures.Row(index)
			for pixel, value := range appearances.Row(index) {
				texture[pixel] = float32(math.Abs(float64(value - template[pixel] - texture[pixel])))
			}
		}
	}
}

// fitSpectra releases, for each group and feature, the mean absolute residual outside the subspace.
func (f *classFit) fitSpectrum(subspaces []subspace, clipNorm float64) []float32 {
	projectors := make([]linalg.Matrix, len(subspaces))
	for group, subspace := range subspaces {
		projectors[group] = subspace.directions.Transpose()
		linalg.Scale(projectors[group].Data, -1)
	}
	residuals := f.getResiduals(featureCount)
	source := residuals
	source.Encode = func(vectors linalg.Matrix, group int, rows []uint32) {
		residuals.Encode(vectors, group, rows)
		leading, latents := vectors.SliceColumns(0, projectors[group].RowCount), linalg.NewMatrix(len(rows), projectors[group].ColumnCount)
		linalg.Multiply(latents, leading, projectors[group])
		linalg.AddProduct(leading, latents, subspaces[group].directions)
		for index, value := range vectors.Data {
			vectors.Data[index] = float32(math.Abs(float64(value)))
		}
	}
	sums, _ := source.ReleaseSums(f.accountant, "texture spectrum", textureShare/2, clipNorm)
	for group := 1; group < sums.RowCount; group++ {
		linalg.AddScaled(sums.Row(0), sums.Row(group), 1)
	}
	mean, spectrum := make([]float32, featureCount), make([]float32, featureCount)
	addClippedMean(mean, sums.Row(0), f.rowCount, clipNorm)
	for index := range poseSize {
		spectrum[index] = max(mean[index], 0) / getPoseWeight(index)
	}
	for index, c := range coefficients {
		spectrum[poseSize+c.row*imaging.Side+c.column] = float32(math.Pow(float64(max(mean[poseSize+index], 0)/c.weight), spectrumPower))
	}
	linalg.Scale(spectrum[poseSize:], float32(imaging.Side/math.Sqrt(1e-12+float64(linalg.Dot(spectrum[poseSize:], spectrum[poseSize:])))))
	return spectrum
}

var ( //tune
	spectrumPower = 1.0
	useSpectrum   = 0.0
	poseJitter    = 0.0
	textureSkew   = 1.0
	latentSkew    = 1.0
	sharedScale   = 0.0
)
