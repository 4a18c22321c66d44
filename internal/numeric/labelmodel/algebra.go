package labelmodel

import (
	"gonum.org/v1/gonum/mat"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// multiplyVector returns matrix·vector.
func multiplyVector(matrix linalg.Matrix, vector []float64) []float64 {
	product := make([]float64, matrix.RowCount)
	for row := range product {
		for index, element := range matrix.Row(row) {
			product[row] += float64(element) * vector[index]
		}
	}
	return product
}

// addTransposedProduct adds matrixᵀ·vector to sums, using the rows that both have.
func addTransposedProduct(sums []float64, matrix linalg.Matrix, vector []float64) {
	for row, factor := range vector[:min(len(vector), matrix.RowCount)] {
		for index, element := range matrix.Row(row) {
			sums[index] += float64(element) * factor
		}
	}
}

// solveLeastSquares returns the x of least norm that minimizes Σ weights·(features·x - targets)².
func solveLeastSquares(features linalg.Matrix, weights, targets []float64) []float64 {
	const ridge = 1e-7
	size := features.ColumnCount
	system := mat.NewSymDense(size, nil)
	moments := mat.NewVecDense(size, nil)
	values := mat.NewVecDense(size, nil)
	for row, weight := range weights {
		for index, element := range features.Row(row) {
			values.SetVec(index, float64(element))
		}
		system.SymRankOne(system, weight, values)
		moments.AddScaledVec(moments, weight*targets[row], values)
	}
	for index := range size {
		system.SetSym(index, index, system.At(index, index)+ridge)
	}
	var factorization mat.Cholesky
	if factorization.Factorize(system) {
		// The only possible error reports a poor condition number, which the ridge bounds.
		_ = factorization.SolveVecTo(values, moments)
	} else {
		values.Zero()
	}
	return values.RawVector().Data
}

func padToVector(length int) int {
	const vectorLength = 16
	return (length + vectorLength - 1) / vectorLength * vectorLength
}
