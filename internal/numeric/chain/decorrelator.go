package chain

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// decorrelator multiplies each node's weights by the inverse correlation matrix of the features that the node reads.
// Those are a prefix of all features, or of the primary ones, and a triangular factor of a matrix serves all its prefixes.
// As a preconditioner, it saves two thirds of the conjugate gradient iterations. See journal/vote-speed.md.
type decorrelator []featureSet

type featureSet struct {
	whitener linalg.Matrix
	// mask is that of the layout for the nodes that read the set, and zero for the others.
	mask linalg.Matrix
}

func (l *Layout) newDecorrelator(columns [][]byte, rows []uint32) (d decorrelator) {
	// The ridge keeps the indicators of all of a category's groups from being singular.
	const ridge = 0.03
	size := len(l.IsPrimary)
	features, moments := linalg.NewMatrix(len(rows), size), linalg.NewMatrix(size, size)
	l.encodeRows(features, columns, rows)
	linalg.AddLowerScatter(moments, features)
	for _, hasAllFeatures := range []bool{false, true} {
		correlations, mask := linalg.NewMatrix(size, size), l.NewWeights()
		for feature := range size {
			for other, moment := range moments.Row(feature)[:feature] {
				if hasAllFeatures || l.IsPrimary[feature] && l.IsPrimary[other] {
					norm := math.Sqrt(float64(moments.Row(feature)[feature]) * float64(moments.Row(other)[other]))
					correlations.Row(feature)[other] = moment / float32(norm+1e-9)
				}
			}
			correlations.Row(feature)[feature] = 1
			for index, node := range l.Nodes {
				if node.Kind.ReadsAllFeatures() == hasAllFeatures {
					mask.Row(feature)[index] = l.mask.Row(feature)[index]
				}
			}
		}
		d = append(d, featureSet{linalg.ComputeWhitener(correlations, ridge), mask})
	}
	return d
}

// preconditionResidual divides residual by the matrix that has those correlations, and the given inverse diagonal.
func (d decorrelator) preconditionResidual(residual, inverseDiagonal linalg.Matrix) linalg.Matrix {
	scaled := cloneMatrix(residual)
	if len(d) == 0 {
		linalg.MultiplyElements(scaled.Data, inverseDiagonal.Data)
		return scaled
	}
	scales := make([]float32, len(inverseDiagonal.Data))
	for index, value := range inverseDiagonal.Data {
		scales[index] = float32(math.Sqrt(float64(value)))
	}
	linalg.MultiplyElements(scaled.Data, scales)
	result := linalg.NewMatrix(residual.RowCount, residual.ColumnCount)
	for _, set := range d {
		whitened := linalg.NewMatrix(residual.RowCount, residual.ColumnCount)
		linalg.AddTransposedProduct(whitened, set.whitener, scaled)
		linalg.MultiplyElements(whitened.Data, set.mask.Data)
		linalg.AddProduct(result, set.whitener, whitened)
	}
	linalg.MultiplyElements(result.Data, scales)
	return result
}
