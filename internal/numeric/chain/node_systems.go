package chain

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/mat"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// nodeRowCount bounds the rows of one node's matrix.
	nodeRowCount = 4000
	// A step changes a logit by at most maxLogitChange, in all but probeTailShare of probeRowCount rows. A rare event's
	// loss is exponential in its logit, so a step that is small on average can overshoot in a few rows.
	maxLogitChange, probeTailShare, probeRowCount = 2, 0.005, 4000
)

// nodeSystem is the Hessian of one node's weights.
type nodeSystem struct {
	features []int
	matrix   *mat.SymDense
}

// SeparateNodes replaces the rows by a matrix for each node, and drops the terms between a softmax's nodes. Conjugate
// gradients need too many iterations where features are as correlated as a measurement's recent values.
func (h *Hessian) SeparateNodes() {
	curvatures := h.rowCurvatures.Transpose()
	for _, nodes := range h.softmaxes {
		probabilities := curvatures.SliceRows(nodes[0], nodes[1])
		for node := range probabilities.RowCount {
			for row, probability := range probabilities.Row(node) {
				probabilities.Row(node)[row] *= 1 - probability
			}
		}
	}
	h.systems = make([]nodeSystem, len(h.layout.Nodes))
	parallel.RunTasks(len(h.systems), func(node int) { h.systems[node] = h.buildSystem(node, curvatures.Row(node)) })
	probes := linalg.NewMatrix(min(probeRowCount, h.features.RowCount), h.features.ColumnCount)
	for position, row := range ListRows(h.features.RowCount, probeRowCount) {
		copy(probes.Row(position), h.features.Row(int(row)))
	}
	h.features, h.rowCurvatures = probes, linalg.Matrix{}
}

// buildSystem samples rows systematically in proportion to their curvatures, so a rare test's rows all count.
func (h *Hessian) buildSystem(node int, curvatures []float32) (s nodeSystem) {
	for feature := range h.features.ColumnCount {
		if h.layout.IsRead(feature, node) {
			s.features = append(s.features, feature)
		}
	}
	size, meanCurvature := len(s.features), float64(h.Curvatures[node])
	selected := make([]float32, 0, size*min(nodeRowCount+1, len(curvatures)))
	credit, squaredCountSum := 0.5, 1.0
	for row, curvature := range curvatures {
		credit += float64(curvature) * nodeRowCount / (meanCurvature * float64(len(curvatures)))
		if count := math.Floor(credit); count > 0 {
			credit, squaredCountSum = credit-count, squaredCountSum+count*count
			scale, values := float32(math.Sqrt(count*meanCurvature/nodeRowCount)), h.features.Row(row)
			for _, feature := range s.features {
				selected = append(selected, scale*values[feature])
			}
		}
	}
	scatter := linalg.NewMatrix(size, size)
	linalg.AddLowerScatter(scatter, linalg.WrapMatrix(selected, len(selected)/size, size))
	// A matrix of few rows understates the curvature in the directions that they miss.
	damping := meanCurvature * min(1, 0.3*float64(size)*squaredCountSum/(nodeRowCount*nodeRowCount))
	s.matrix = mat.NewSymDense(size, nil)
	for row := range size {
		for column, value := range scatter.Row(row)[:row] {
			s.matrix.SetSym(column, row, float64(value))
		}
		s.matrix.SetSym(row, row, float64(scatter.Row(row)[row])+damping)
	}
	return s
}

// ListEigenvalues returns the spectrum of one node's matrix, after SeparateNodes.
func (h *Hessian) ListEigenvalues(node int) []float64 {
	var decomposition mat.EigenSym
	if !decomposition.Factorize(h.systems[node].matrix, false) {
		panic("chain: eigendecomposition did not converge; the Hessian must be finite")
	}
	return decomposition.Values(nil)
}

// solveNodes is solveSystems after SeparateNodes. A node whose system is singular gets no step.
func (h *Hessian) solveNodes(gradient, penalties linalg.Matrix) linalg.Matrix {
	solution := h.layout.NewWeights()
	parallel.RunTasks(len(h.systems), func(node int) {
		s := h.systems[node]
		matrix, target := mat.NewSymDense(len(s.features), nil), mat.NewVecDense(len(s.features), nil)
		matrix.CopySym(s.matrix)
		for index, feature := range s.features {
			matrix.SetSym(index, index, matrix.At(index, index)+float64(penalties.Row(feature)[node]))
			target.SetVec(index, float64(gradient.Row(feature)[node]))
		}
		var cholesky mat.Cholesky
		if !cholesky.Factorize(matrix) || cholesky.SolveVecTo(target, target) != nil {
			return
		}
		for index, feature := range s.features {
			solution.Row(feature)[node] = float32(target.AtVec(index))
		}
	})
	return solution
}

// limitLogitChanges lowers rates to the limit of maxLogitChange, after SeparateNodes.
func (h *Hessian) limitLogitChanges(rates []float32, direction linalg.Matrix) {
	outputs := linalg.NewMatrix(h.features.RowCount, len(rates))
	h.layout.computeOutputs(outputs, h.features, direction)
	outputs = outputs.Transpose()
	for index, node := range h.layout.Nodes {
		if node.Kind == NodeMissing || node.Kind == NodeClass {
			changes := outputs.Row(index)
			linalg.MultiplyElements(changes, changes)
			slices.Sort(changes)
			change := math.Sqrt(float64(changes[int((1-probeTailShare)*float64(len(changes)))]))
			rates[index] = min(rates[index], float32(maxLogitChange/(change+1e-9)))
		}
	}
}
