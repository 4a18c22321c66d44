package chain

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// fitStage is stepCount Newton steps, whose gradients read up to rowCount rows and whose Hessians about hessianRowCount.
type fitStage struct{ stepCount, rowCount, hessianRowCount int }

// FitWeights returns the most probable weights for columns, which have at least one row. It runs on one core.
// journal/vote-convergence.md has the gain of each of its settings.
func (l *Layout) FitWeights(columns [][]byte, priorPrecision float64) linalg.Matrix {
	const sampleRowCount = 24_000
	rowCount := len(columns[0])
	stages := []fitStage{{4, 6000, 1500}, {8, rowCount, 3000}}
	if rowCount > sampleRowCount {
		stages = []fitStage{stages[0], {5, sampleRowCount, 3000}, {4, rowCount, 5000}}
	}
	l = l.joinNumberNodes()
	importances := l.computeImportances(columns)
	o := l.NewOptimizer(1, 0.3)
	// A rare class's loss is exponential in its logit, so an undamped step toward its few rows overshoots.
	o.minDamping, o.gradientDamping = 0.001, 1
	for _, stage := range stages {
		rows := ListRows(rowCount, stage.rowCount)
		ridges := slices.Repeat([]float32{float32(priorPrecision / float64(len(rows)))}, len(l.Nodes))
		probabilities := computeInclusionProbabilities(rows, importances, stage.hessianRowCount)
		o.ResetSlopes()
		for step := range stage.stepCount {
			// Each step has another sample, so that no direction stays without curvature.
			_, offset := math.Modf(float64(step+1) * math.Phi)
			hessian := l.sampleHessian(o.Weights, columns, rows, probabilities, offset)
			o.TakeStep(l.ComputeGradient(o.Weights, columns, rows), hessian, ridges, nil)
		}
	}
	return o.Weights
}

// joinNumberNodes returns a copy in which each number's location and scale take one joint Newton step. Separate steps
// oscillate if most cells share one level, because either node can then explain them.
func (l *Layout) joinNumberNodes() *Layout {
	joint := *l
	joint.Nodes, joint.hasJointNumbers = slices.Clone(l.Nodes), true
	for index, node := range joint.Nodes {
		if node.Kind == NodeScale {
			joint.Nodes[index].block = index - 1
		}
	}
	return &joint
}

// computeImportances returns the square of each row's leverage, as if the features were uncorrelated. A row with a
// rare value has a high one, and holds most of the curvature of that value's weights.
func (l *Layout) computeImportances(columns [][]byte) []float64 {
	leverages := slices.Repeat([]float64{1}, len(columns[0]))
	for _, c := range l.Columns {
		codeLeverages, squares := make([]float64, len(c.Shares)), make([]float64, len(c.Shares))
		for feature := range c.Features.ColumnCount {
			for code := range squares {
				squares[code] = math.Pow(float64(c.Features.Row(code)[feature]), 2)
			}
			floats.AddScaled(codeLeverages, 1/(floats.Dot(squares, c.Shares)+1e-6), squares)
		}
		for row, code := range columns[c.Index] {
			leverages[row] += codeLeverages[code]
		}
	}
	return floats.MulTo(leverages, leverages, leverages)
}

// computeInclusionProbabilities returns a probability for each of rows, in proportion to its importance up to 1.
// Their sum is about sampleSize.
func computeInclusionProbabilities(rows []uint32, importances []float64, sampleSize int) []float64 {
	const iterationCount = 6
	probabilities := slices.Repeat([]float64{1}, len(rows))
	if len(rows) <= sampleSize {
		return probabilities
	}
	for position, row := range rows {
		probabilities[position] = importances[row]
	}
	for range iterationCount {
		factor := float64(sampleSize) / floats.Sum(probabilities)
		for position, probability := range probabilities {
			probabilities[position] = min(factor*probability, 1)
		}
	}
	return probabilities
}

// sampleHessian estimates the Hessian of rows from a systematic sample, which starts at offset in [0, 1).
func (l *Layout) sampleHessian(
	weights linalg.Matrix,
	columns [][]byte,
	rows []uint32,
	probabilities []float64,
	offset float64,
) *Hessian {
	var sample []uint32
	var rowWeights []float32
	for position, probability := range probabilities {
		if offset += probability; offset >= 1 {
			offset--
			sample, rowWeights = append(sample, rows[position]), append(rowWeights, float32(1/probability))
		}
	}
	linalg.Scale(rowWeights, float32(len(sample))/float32(len(rows)))
	return l.NewHessian(weights, columns, sample, func(chunk *Chunk) {
		for row := range chunk.Curvatures.RowCount {
			linalg.Scale(chunk.Curvatures.Row(row), rowWeights[row])
			linalg.Scale(chunk.couplings.Row(row), rowWeights[row])
		}
		rowWeights = rowWeights[chunk.Curvatures.RowCount:]
	})
}
