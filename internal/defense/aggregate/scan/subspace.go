package scan

import (
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// subspaceRank is the number of directions in which a cluster is examined and modeled.
const subspaceRank = 48

// newSubspace returns a first estimate of the principal subspace of rows, one direction in each row.
func newSubspace(rows linalg.Matrix) linalg.Matrix {
	directions := linalg.NewMatrix(subspaceRank, rows.ColumnCount)
	for index := range subspaceRank {
		copy(directions.Row(index), rows.Row(index*rows.RowCount/subspaceRank))
		// Without noise, duplicate rows would reduce the rank.
		linalg.AddScaled(directions.Row(index), getNoisePool()[index:], 1)
	}
	orthonormalizeRows(directions)
	return directions
}

// refineSubspace takes one step of orthogonal iteration, given the coordinates of rows along
// directions. It updates both directions and coordinates.
func refineSubspace(directions, coordinates, rows linalg.Matrix) {
	clear(directions.Data)
	linalg.AddTransposedProduct(directions, coordinates, rows)
	orthonormalizeRows(directions)
	linalg.Multiply(coordinates, rows, directions.Transpose())
}

// orthonormalizeRows is the Gram-Schmidt process. A row that depends on earlier ones becomes zero.
func orthonormalizeRows(m linalg.Matrix) {
	const tolerance = 1e-6
	for index := range m.RowCount {
		row := m.Row(index)
		scale := float32(0)
		minNorm := tolerance * (1 + computeNorm(row))
		// The second pass removes the rounding errors of the first.
		for step := range 2 * index {
			linalg.AddScaled(row, m.Row(step%index), -linalg.Dot(row, m.Row(step%index)))
		}
		if norm := computeNorm(row); norm > minNorm {
			scale = 1 / norm
		}
		linalg.Scale(row, scale)
	}
}

// computeMoments returns the lower triangle of rowsᵀ·rows / totalWeight.
func computeMoments(rows linalg.Matrix, totalWeight float32) linalg.Matrix {
	moments := linalg.NewMatrix(rows.ColumnCount, rows.ColumnCount)
	linalg.AddLowerScatter(moments, rows)
	linalg.Scale(moments.Data, 1/totalWeight)
	return moments
}
