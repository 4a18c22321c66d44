package transport

import (
	"cirrus.example/cirrus/internal/numeric/lbfgs"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	operatorRowCount = 20_000
	// The ridge is baseRidge plus ridgePerNoise times the noise of a gap.
	baseRidge      = 0.01
	ridgePerNoise  = 10
	passCount      = 3
	iterationCount = 25
)

// weightProblem finds the least mean squared shift that closes the gaps of the mean products.
//
// Its dual variables are the weights themselves, and those between two shifted numbers are symmetric.
// To first order, the change of the products is a positive semidefinite linear function of the
// weights. Each pass solves that system, with the second-order term of the previous pass.
type weightProblem struct {
	// Each matrix has a row for each synthetic row. isPresent holds 1 where a number can move.
	features, isPresent, shifts linalg.Matrix
	ridge                       float64
}

// fitWeights returns the weights in the layout of gaps.
func (s *featureSet) fitWeights(synthetic [][]byte, gaps linalg.Matrix, noise float64) []float64 {
	rowCount := min(len(synthetic[0]), operatorRowCount)
	p := &weightProblem{
		features:  linalg.NewMatrix(rowCount, len(s.features)),
		isPresent: linalg.NewMatrix(rowCount, len(s.scores)),
		shifts:    linalg.NewMatrix(rowCount, len(s.scores)),
		ridge:     baseRidge + ridgePerNoise*noise,
	}
	s.encodeRows(p.features, synthetic, listRows(rowCount))
	for index, scores := range s.scores {
		for row, code := range synthetic[s.features[index].column][:rowCount] {
			if int(code) < len(scores)-1 {
				p.isPresent.Row(row)[index] = 1
			}
		}
	}
	weights := make([]float64, len(gaps.Data))
	for range passCount {
		targets := p.subtractShiftProducts(gaps)
		lbfgs.Minimize(func(point, gradient, preconditioner []float64) float64 {
			return p.evaluateLoss(targets, point, gradient, preconditioner)
		}, weights, iterationCount, 1e-7)
	}
	return weights
}

// subtractShiftProducts returns the gaps that the first-order term must close, given the current shifts.
// A product of two shifted numbers has two weights, so each gets half of its gap.
func (p *weightProblem) subtractShiftProducts(gaps linalg.Matrix) linalg.Matrix {
	shiftCount := gaps.RowCount
	products := linalg.NewMatrix(shiftCount, shiftCount)
	linalg.AddTransposedProduct(products, p.shifts, p.shifts)
	targets := linalg.NewMatrix(shiftCount, gaps.ColumnCount)
	copy(targets.Data, gaps.Data)
	for index := range shiftCount {
		linalg.Combine(targets.Row(index)[:shiftCount], 0.5, products.Row(index), -0.5/float32(p.shifts.RowCount))
	}
	return targets
}

// evaluateLoss is half the mean squared shift, minus weights·targets, plus the ridge. Its gradient is
// symmetrized, so a symmetric point stays symmetric.
func (p *weightProblem) evaluateLoss(targets linalg.Matrix, point, gradient, preconditioner []float64) (loss float64) {
	weights := linalg.NewMatrix(targets.RowCount, targets.ColumnCount)
	for index, weight := range point {
		weights.Data[index] = float32(weight)
	}
	linalg.Multiply(p.shifts, p.features, weights.Transpose())
	linalg.MultiplyElements(p.shifts.Data, p.isPresent.Data)
	products := linalg.NewMatrix(targets.RowCount, targets.ColumnCount)
	linalg.AddTransposedProduct(products, p.shifts, p.features)
	for index, weight := range point {
		shift := index / targets.ColumnCount
		feature := index % targets.ColumnCount
		product := products.Data[index]
		if feature < targets.RowCount {
			product = (product + products.Row(feature)[shift]) / 2
		}
		change := float64(product)/float64(p.shifts.RowCount) + p.ridge*weight
		gradient[index] = change - float64(targets.Data[index])
		preconditioner[index] = 1
		loss += weight * (change/2 - float64(targets.Data[index]))
	}
	return loss
}
