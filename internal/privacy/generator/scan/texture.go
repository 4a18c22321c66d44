package scan

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dp/moments"
)

// Texture is the part of an appearance that its component's mean and subspace do not explain. It
// is modeled as noise with one spectrum for each class and one amplitude map for each component.

// fitTextureSpectrum releases the texture's mean absolute DCT coefficients. It returns them in
// row-major order, scaled to a mean square of 1.
func (f *classFit) fitTextureSpectrum(textures moments.Source, clipNorm float64) []float32 {
	magnitudes := mapToMagnitudes(
		textures,
		func(dct *imaging.DCT, texture []float32) { dct.Transform(texture, texture, imaging.Side) },
	)
	sums, sigma := magnitudes.ReleaseSums(f.accountant, "texture spectrum", textureShare/2, clipNorm)
	spectrum := make([]float32, imaging.Size)
	for group := range sums.RowCount {
		linalg.AddScaled(spectrum, sums.Row(group), float32(1/sigma))
	}
	clampToNonnegative(spectrum)
	linalg.Scale(spectrum, float32(imaging.Side/math.Sqrt(1+float64(linalg.Dot(spectrum, spectrum)))))
	return spectrum
}

// fitTextureAmplitudes releases the texture's mean absolute value for each group and pixel.
func (f *classFit) fitTextureAmplitudes(textures moments.Source, clipNorm float64) linalg.Matrix {
	magnitudes := mapToMagnitudes(textures, func(*imaging.DCT, []float32) {})
	sums, sigma := magnitudes.ReleaseSums(f.accountant, "texture amplitudes", f.accountant.RemainingShare(), clipNorm)
	amplitudes := linalg.NewMatrix(sums.RowCount, imaging.Size)
	dct := new(imaging.DCT)
	features := make([]float32, featureCount)
	for group, count := range f.counts {
		sum := sums.Row(group)
		dct.Transform(sum, sum, imaging.Side)
		for index, coefficient := range coefficients {
			features[poseSize+index] = sum[coefficient.row*imaging.Side+coefficient.column]
		}
		shrinkBands(features, sigma)
		for index, coefficient := range coefficients {
			sum[coefficient.row*imaging.Side+coefficient.column] = features[poseSize+index]
		}
		dct.Invert(sum, sum, imaging.Side)
		addClippedMean(amplitudes.Row(group), sum, count, clipNorm)
	}
	clampToNonnegative(amplitudes.Data)
	return amplitudes
}

func clampToNonnegative(values []float32) {
	for index, value := range values {
		values[index] = max(value, 0)
	}
}

// mapToMagnitudes returns the source of the absolute values of the transformed textures.
func mapToMagnitudes(textures moments.Source, transform func(dct *imaging.DCT, texture []float32)) moments.Source {
	magnitudes := textures
	magnitudes.Encode = func(vectors linalg.Matrix, group int, rows []uint32) {
		textures.Encode(vectors, group, rows)
		dct := new(imaging.DCT)
		for index := range rows {
			vector := vectors.Row(index)
			transform(dct, vector)
			for element, value := range vector {
				vector[element] = math.Float32frombits(math.Float32bits(value) &^ (1 << 31))
			}
		}
	}
	return magnitudes
}

func (f *classFit) getTextures(subspaces []subspace) moments.Source {
	encoders := make([]func(linalg.Matrix, []uint32), len(subspaces))
	for group, subspace := range subspaces {
		encoders[group] = f.newTextureEncoder(f.means.Row(group), subspace.directions)
	}
	textures := f.getResiduals(imaging.Size)
	textures.Encode = func(vectors linalg.Matrix, group int, rows []uint32) { encoders[group](vectors, rows) }
	return textures
}

func (f *classFit) newTextureEncoder(mean []float32, directions linalg.Matrix) func(linalg.Matrix, []uint32) {
	template := decodeFeatures(mean)[poseSize:]
	projector := directions.Transpose()
	directionImages := linalg.NewMatrix(directions.RowCount, imaging.Size)
	for index := range directions.RowCount {
		copy(directionImages.Row(index), decodeFeatures(directions.Row(index))[poseSize:])
	}
	return func(textures linalg.Matrix, rows []uint32) {
		scratch := workspaces.Get().(*workspace)
		defer workspaces.Put(scratch)
		// The coordinates are dead once the appearances exist, so their memory is reused.
		residuals := scratch.coordinates.SliceRows(0, len(rows)).SliceColumns(0, directions.ColumnCount)
		latents := scratch.coordinates.SliceRows(
			0,
			len(rows),
		).SliceColumns(
			imaging.Size,
			imaging.Size+directions.RowCount,
		)
		appearances := f.images.encodeResiduals(scratch, residuals, rows, mean)
		linalg.Multiply(latents, residuals, projector)
		linalg.Multiply(textures, latents, directionImages)
		for index := range rows {
			linalg.Combine(textures.Row(index), -1, appearances.Row(index), 1)
			linalg.AddScaled(textures.Row(index), template, -1)
		}
	}
}
