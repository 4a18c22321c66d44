package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/neural"
)

// referenceSpread is that of chest radiographs, on which the noise levels were chosen.
const referenceSpread = 850

// computeSpectra returns the features of concatenated images in gray levels, without their rounding.
func computeSpectra(pixels []byte) linalg.Matrix {
	spectra := linalg.NewMatrix(len(pixels)/imaging.Size, featureCount)
	transform := new(imaging.DCT)
	for row := range spectra.RowCount {
		transform.TransformBytes(spectra.Row(row), imaging.GetImage(pixels, row), blockSide)
	}
	return spectra
}

// invertSpectra returns the image of each row of features.
func invertSpectra(spectra linalg.Matrix) linalg.Matrix {
	images := linalg.NewMatrix(spectra.RowCount, imaging.Size)
	transform := new(imaging.DCT)
	for row := range spectra.RowCount {
		transform.Invert(images.Row(row), spectra.Row(row), blockSide)
	}
	return images
}

// moments describes a distribution of features.
type moments struct {
	Mean []float32
	// Covariance holds the rows of the lower triangle.
	Covariance []float32
}

// computeMoments requires at least one row.
func computeMoments(rows linalg.Matrix) moments {
	const chunkSize = 512
	m := moments{Mean: make([]float32, featureCount)}
	for row := range rows.RowCount {
		linalg.AddScaled(m.Mean, rows.Row(row), 1)
	}
	linalg.Scale(m.Mean, 1/float32(rows.RowCount))
	scatter := linalg.NewMatrix(featureCount, featureCount)
	var buffer []float32
	for chunk := range slices.Chunk(rows.Data, chunkSize*featureCount) {
		buffer = append(buffer[:0], chunk...)
		for row := range slices.Chunk(buffer, featureCount) {
			linalg.AddScaled(row, m.Mean, -1)
		}
		linalg.AddLowerScatter(scatter, linalg.WrapMatrix(buffer, len(buffer)/featureCount, featureCount))
	}
	for row := range featureCount {
		m.Covariance = append(m.Covariance, scatter.Row(row)[:row+1]...)
	}
	linalg.Scale(m.Covariance, 1/float32(rows.RowCount))
	return m
}

func (m moments) expandCovariance() linalg.Matrix {
	covariance := linalg.NewMatrix(featureCount, featureCount)
	for row := range featureCount {
		for column, value := range m.Covariance[row*(row+1)/2:][:row+1] {
			covariance.Row(row)[column] = value
			covariance.Row(column)[row] = value
		}
	}
	return covariance
}

// computeSpread returns the root mean square distance from the mean.
func (m moments) computeSpread() float64 {
	variance := 0.0
	for row := range featureCount {
		variance += float64(m.Covariance[row*(row+1)/2+row])
	}
	return math.Sqrt(variance)
}

// computeContrast returns the factor of every noise level. A fixed level would erase the classes of faint images.
func (m moments) computeContrast() float64 {
	return min(max(m.computeSpread(), 1)/referenceSpread, 1)
}

// computeWarpStrength warps less where images vary less, because a warp blurs faint detail.
func (m moments) computeWarpStrength() uint8 {
	const spreadPerStrength = 116
	return uint8(min(max(m.computeSpread()/spreadPerStrength, 1), maxWarpStrength))
}

// computePreconditioner returns the map to the leading principal components, for inputs with white noise of
// noiseSigma. It takes the square root of each variance: full whitening would overfit the weak components.
func (m moments) computePreconditioner(componentCount int, noiseSigma float64) neural.Layer {
	variances, components := linalg.DecomposeSymmetric(m.expandCovariance())
	deviations := make([]float64, componentCount)
	meanDeviation := 0.0
	for index := range deviations {
		deviations[index] = math.Sqrt(max(variances[index], 0) + noiseSigma*noiseSigma)
		meanDeviation += deviations[index] / float64(componentCount)
	}
	preconditioner := neural.NewLayer(featureCount, componentCount)
	for index, deviation := range deviations {
		component := components.Row(index)
		linalg.Scale(component, float32(1/math.Sqrt(deviation*meanDeviation)))
		for feature, weight := range component {
			preconditioner.Row(feature)[index] = weight
		}
		preconditioner.GetBiases()[index] = -linalg.Dot(component, m.Mean)
	}
	return preconditioner
}

func applyLayer(l neural.Layer, inputs linalg.Matrix) linalg.Matrix {
	outputs := linalg.NewMatrix(inputs.RowCount, l.ColumnCount)
	l.ComputeOutputs(outputs, inputs)
	return outputs
}

func multiplyMatrices(a, b linalg.Matrix) linalg.Matrix {
	product := linalg.NewMatrix(a.RowCount, b.ColumnCount)
	linalg.Multiply(product, a, b)
	return product
}

// normalizeVector reports whether vector had a direction.
func normalizeVector(vector []float32) bool {
	norm := math.Sqrt(float64(linalg.Dot(vector, vector)))
	if norm < 1e-12 {
		return false
	}
	linalg.Scale(vector, float32(1/norm))
	return true
}
