package linalg

import (
	"math"

	"gonum.org/v1/gonum/mat"
)

// DecomposeSymmetric returns the eigenvalues of a finite symmetric matrix in decreasing order, and
// its eigenvectors as rows. It reads the lower triangle.
func DecomposeSymmetric(m Matrix) (values []float64, vectors Matrix) {
	size := m.RowCount
	symmetric := mat.NewSymDense(size, nil)
	for row := range size {
		for column, value := range m.Row(row)[:row+1] {
			symmetric.SetSym(column, row, float64(value))
		}
	}
	var decomposition mat.EigenSym
	if !decomposition.Factorize(symmetric, true) {
		panic("linalg: eigendecomposition did not converge; the matrix must be finite")
	}
	var columns mat.Dense
	decomposition.VectorsTo(&columns)
	values, vectors = make([]float64, size), NewMatrix(size, size)
	for index, value := range decomposition.Values(nil) {
		values[size-1-index] = value
		for element := range size {
			vectors.Row(size - 1 - index)[element] = float32(columns.At(element, index))
		}
	}
	return values, vectors
}

// MapEigenvalues returns the symmetric matrix with m's eigenvectors and transformed eigenvalues.
func MapEigenvalues(m Matrix, transform func(value float64) float64) Matrix {
	values, vectors := DecomposeSymmetric(m)
	scaled := NewMatrix(m.RowCount, m.RowCount)
	result := NewMatrix(m.RowCount, m.RowCount)
	for index, value := range values {
		AddScaled(scaled.Row(index), vectors.Row(index), float32(transform(value)))
	}
	AddTransposedProduct(result, vectors, scaled)
	return result
}

// ComputeWhitener returns the upper triangular W for which W·Wᵀ is the inverse of covariance +
// ridge·I, so that |x·W|² is the squared Mahalanobis length of a row x. It reads the lower triangle
// of covariance, which must be positive semidefinite; ridge must be positive.
func ComputeWhitener(covariance Matrix, ridge float32) Matrix {
	size := covariance.RowCount
	// Each row of the Cholesky factor's transposition, and of the factor's inverse, is one product with earlier rows.
	factor, inverse := covariance.Transpose(), NewMatrix(size, size)
	weights := NewMatrix(1, size)
	for index := range size {
		for earlier := range index {
			weights.Data[earlier] = -factor.Data[earlier*size+index]
		}
		row, inverseRow := factor.SliceRows(index, index+1).SliceColumns(index, size), inverse.SliceRows(index, index+1)
		AddProduct(row, weights.SliceColumns(0, index), factor.SliceRows(0, index).SliceColumns(index, size))
		Multiply(
			inverseRow.SliceColumns(0, index),
			weights.SliceColumns(0, index),
			inverse.SliceRows(0, index).SliceColumns(0, index),
		)
		inverseRow.Data[index] = 1
		// In exact arithmetic each pivot is at least ridge; max absorbs rounding errors.
		scale := 1 / float32(math.Sqrt(float64(max(ridge, row.Data[0]+ridge))))
		Scale(row.Row(0), scale)
		Scale(inverseRow.Data, scale)
	}
	return inverse.Transpose()
}

// InvertCovariance returns the inverse of covariance + ridge·I, under the conditions of ComputeWhitener.
func InvertCovariance(covariance Matrix, ridge float32) Matrix {
	whitener := ComputeWhitener(covariance, ridge)
	inverse := NewMatrix(covariance.RowCount, covariance.RowCount)
	Multiply(inverse, whitener, whitener.Transpose())
	return inverse
}
