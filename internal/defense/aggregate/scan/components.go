package scan

import (
	"math"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// principalComponents is the coordinate system in which a network is trained.
type principalComponents struct {
	mean      []float32
	variances []float64
	// directions holds one component in each column.
	directions linalg.Matrix
}

// findPrincipalComponents also subtracts the mean from each row of inputs.
func findPrincipalComponents(inputs linalg.Matrix, componentCount int) principalComponents {
	p := principalComponents{mean: make([]float32, inputs.ColumnCount)}
	for row := range inputs.RowCount {
		linalg.AddScaled(p.mean, inputs.Row(row), 1/float32(inputs.RowCount))
	}
	for row := range inputs.RowCount {
		linalg.AddScaled(inputs.Row(row), p.mean, -1)
	}
	covariance := linalg.NewMatrix(inputs.ColumnCount, inputs.ColumnCount)
	linalg.AddTransposedProduct(covariance, inputs, inputs)
	linalg.Scale(covariance.Data, 1/float32(inputs.RowCount))
	p.variances, p.directions = estimateEigenvectors(covariance, componentCount)
	return p
}

// estimateEigenvectors returns the leading eigenvalues, and their eigenvectors as columns. Orthogonal
// iteration is much faster than a full decomposition, and accurate enough for a preconditioner.
func estimateEigenvectors(covariance linalg.Matrix, componentCount int) (variances []float64, columns linalg.Matrix) {
	const iterationCount = 6
	directions := linalg.NewMatrix(componentCount, covariance.RowCount)
	products := linalg.NewMatrix(componentCount, covariance.RowCount)
	for index := range componentCount {
		copy(products.Row(index), getNoisePool()[index:])
	}
	for range iterationCount {
		directions, products = products, directions
		orthonormalizeRows(directions)
		linalg.Multiply(products, directions, covariance)
	}
	for index := range componentCount {
		variances = append(variances, float64(linalg.Dot(directions.Row(index), products.Row(index))))
	}
	return variances, directions.Transpose()
}

// computeSpread returns the root mean square distance of the inputs from their mean, within the components.
func (p principalComponents) computeSpread() float32 {
	return float32(math.Sqrt(max(floats.Sum(p.variances), 0)))
}

// projectInPlace returns the coordinates of the centered inputs, in the memory of inputs.
func (p principalComponents) projectInPlace(inputs linalg.Matrix) linalg.Matrix {
	coordinates := linalg.WrapMatrix(inputs.Data, inputs.RowCount, len(p.variances))
	buffer := linalg.NewMatrix(minibatchSize, len(p.variances))
	for start := 0; start < inputs.RowCount; start += buffer.RowCount {
		end := min(start+buffer.RowCount, inputs.RowCount)
		linalg.Multiply(buffer.SliceRows(0, end-start), inputs.SliceRows(start, end), p.directions)
		copy(coordinates.SliceRows(start, end).Data, buffer.Data)
	}
	return coordinates
}

// computeInputScales returns the preconditioner: the factors that take the square root of each
// component's variance, normalized to a mean of 1. Full whitening would overfit the weak components.
func (p principalComponents) computeInputScales() []float32 {
	const ridge = 0.01
	scales := make([]float32, len(p.variances))
	meanDeviation := 0.0
	for index, variance := range p.variances {
		deviation := math.Sqrt(max(variance, 0) + ridge)
		scales[index] = float32(1 / math.Sqrt(deviation))
		meanDeviation += deviation / float64(len(scales))
	}
	linalg.Scale(scales, float32(1/math.Sqrt(meanDeviation)))
	return scales
}

// foldIntoLayer converts a layer over the components to the equivalent layer over the features.
func (p principalComponents) foldIntoLayer(l layer) layer {
	folded := layer{linalg.NewMatrix(len(p.mean)+1, l.ColumnCount)}
	linalg.Multiply(folded.getWeights(), p.directions, l.getWeights())
	copy(folded.getBiases(), l.getBiases())
	for feature, mean := range p.mean {
		linalg.AddScaled(folded.getBiases(), folded.Row(feature), -mean)
	}
	return folded
}
