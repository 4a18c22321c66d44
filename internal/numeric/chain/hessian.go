package chain

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// minCurvature keeps a node's system regular if no row reaches it.
	minCurvature = 1e-7
	// scaleUnit is the change of log odds, in a typical row's tail, that a change of 1 in a log scale causes.
	scaleUnit = 3
)

// Hessian is the negative second derivative of the mean log likelihood of some rows. It is held as those
// rows, because a matrix for each node would grow with the cube of the columns. It omits the terms
// between a number's location and scale, unless the layout has joint numbers.
type Hessian struct {
	// Curvatures holds each node's mean curvature, and Units the log odds that an output of 1 is worth.
	Curvatures, Units []float32
	// Diagonal has the shape of the weights.
	Diagonal linalg.Matrix

	layout *Layout
	// The rows' matrices are those of Chunk, and buffer is scratch memory for one.
	features, rowCurvatures, rowCouplings, buffer linalg.Matrix
	// couplingBuffer is scratch memory for two more.
	couplingBuffer []float32
	// softmaxes holds the range of each softmax's nodes.
	softmaxes [][2]int
	// systems is nil before SeparateNodes.
	systems []nodeSystem
}

// NewHessian evaluates the given rows, of which there must be at least one. weighChunk, if not nil, may scale
// each of a chunk's Curvatures by a positive weight.
func (l *Layout) NewHessian(weights linalg.Matrix, columns [][]byte, rows []uint32, weighChunk func(*Chunk)) *Hessian {
	return l.CollectHessian(len(rows), func(visit func(*Chunk)) {
		l.VisitChunks(weights, columns, rows, func(chunk *Chunk) {
			if weighChunk != nil {
				weighChunk(chunk)
			}
			visit(chunk)
		})
	})
}

// CollectHessian takes the chunks of rowCount rows from visitChunks.
func (l *Layout) CollectHessian(rowCount int, visitChunks func(visit func(*Chunk))) *Hessian {
	h := &Hessian{
		layout: l, Diagonal: l.NewWeights(), buffer: linalg.NewMatrix(ChunkSize, len(l.Nodes)),
		features:      linalg.NewMatrix(rowCount, len(l.IsPrimary)),
		rowCurvatures: linalg.NewMatrix(rowCount, len(l.Nodes)),
	}
	for index := range l.Columns {
		if start, end := l.Columns[index].getValueNodes(); !l.Columns[index].IsNumber && end-start > 1 {
			h.softmaxes = append(h.softmaxes, [2]int{start, end})
		}
	}
	if l.hasJointNumbers {
		h.rowCouplings = linalg.NewMatrix(rowCount, len(l.Nodes))
		h.couplingBuffer = make([]float32, 2*len(h.buffer.Data))
	}
	position := 0
	visitChunks(func(chunk *Chunk) {
		copy(h.features.Data[position*h.features.Stride:], chunk.Features.Data)
		copy(h.rowCurvatures.Data[position*h.rowCurvatures.Stride:], chunk.Curvatures.Data)
		copy(h.rowCouplings.Data[position*h.rowCouplings.Stride:], chunk.couplings.Data)
		position += chunk.Features.RowCount
		for row := range chunk.Features.RowCount {
			for _, nodes := range h.softmaxes {
				probabilities := chunk.Curvatures.Row(row)[nodes[0]:nodes[1]]
				sum := sumValues(probabilities) + minCurvature
				for index, probability := range probabilities {
					probabilities[index] *= 1 - probability/sum
				}
			}
		}
		linalg.MultiplyElements(chunk.Features.Data, chunk.Features.Data)
		l.AddProducts(h.Diagonal, chunk.Features, chunk.Curvatures)
	})
	linalg.MultiplyElements(h.Diagonal.Data, l.mask.Data)
	linalg.Scale(h.Diagonal.Data, 1/float32(rowCount))
	for index, node := range l.Nodes {
		curvature := h.Diagonal.Row(0)[index]/(InterceptFeature*InterceptFeature) + minCurvature
		unit := 1.0
		if c := &l.Columns[node.Column]; node.Kind == NodeLocation {
			// The curvature of an observed number is 1/(3·scale²).
			unit = math.Sqrt(max(3*float64(curvature)/max(1-c.Shares[c.MissingCode()], 1e-3), 1))
		} else if node.Kind == NodeScale {
			unit = scaleUnit
		}
		h.Curvatures = append(h.Curvatures, curvature)
		h.Units = append(h.Units, float32(unit))
	}
	return h
}

// multiplyDirection sets product to Hessian·direction.
func (h *Hessian) multiplyDirection(product, direction linalg.Matrix) {
	clear(product.Data)
	for start := 0; start < h.features.RowCount; start += ChunkSize {
		end := min(start+ChunkSize, h.features.RowCount)
		features, curvatures := h.features.SliceRows(start, end), h.rowCurvatures.SliceRows(start, end)
		changes := h.buffer.SliceRows(0, end-start)
		h.layout.computeOutputs(changes, features, direction)
		if h.layout.hasJointNumbers {
			h.multiplyTridiagonal(changes.Data, curvatures.Data, h.rowCouplings.SliceRows(start, end).Data)
		} else {
			linalg.MultiplyElements(changes.Data, curvatures.Data)
		}
		for _, nodes := range h.softmaxes {
			for row := range changes.RowCount {
				classChanges := changes.Row(row)[nodes[0]:nodes[1]]
				probabilities := curvatures.Row(row)[nodes[0]:nodes[1]]
				linalg.AddScaled(
					classChanges,
					probabilities,
					-sumValues(classChanges)/(sumValues(probabilities)+minCurvature),
				)
			}
		}
		h.layout.AddProducts(product, features, changes)
	}
	linalg.MultiplyElements(product.Data, h.layout.mask.Data)
	linalg.Scale(product.Data, 1/float32(h.features.RowCount))
}

// multiplyTridiagonal multiplies vector, in place, by the symmetric matrix in which couplings[i] links i and i+1.
func (h *Hessian) multiplyTridiagonal(vector, diagonal, couplings []float32) {
	last := len(vector) - 1
	if last < 0 {
		return
	}
	upper, lower := h.couplingBuffer[:last], h.couplingBuffer[last:2*last]
	copy(upper, vector[1:])
	copy(lower, vector)
	linalg.MultiplyElements(upper, couplings[:last])
	linalg.MultiplyElements(lower, couplings[:last])
	linalg.MultiplyElements(vector, diagonal)
	linalg.AddScaled(vector[:last], upper, 1)
	linalg.AddScaled(vector[1:], lower, 1)
}

// solveSystems solves (Hessian + penalty)·x = gradient for all blocks of nodes at once, by conjugate
// gradients. penalties is the diagonal of the penalty, in the shape of the weights.
func (h *Hessian) solveSystems(gradient, penalties linalg.Matrix) linalg.Matrix {
	const maxIterationCount, squaredTolerance = 12, 0.01
	if h.systems != nil {
		return h.solveNodes(gradient, penalties)
	}
	l := h.layout
	solution, residual, direction, product := l.NewWeights(), cloneMatrix(gradient), l.NewWeights(), l.NewWeights()
	preconditioner := cloneMatrix(h.Diagonal)
	for index, penalty := range penalties.Data {
		preconditioner.Data[index] = 1 / (h.Diagonal.Data[index] + penalty)
	}
	var initialNorms, previousNorms []float32
	for iteration := range maxIterationCount {
		next := cloneMatrix(residual)
		linalg.MultiplyElements(next.Data, preconditioner.Data)
		norms := l.dotBlocks(next, residual)
		if iteration == 0 {
			initialNorms, previousNorms = norms, norms
		}
		isSolved := true
		for node, norm := range norms {
			isSolved = isSolved && norm <= squaredTolerance*initialNorms[node]
		}
		if isSolved {
			break
		}
		addScaledNodes(next, direction, divideValues(norms, previousNorms))
		direction, previousNorms = next, norms
		h.multiplyDirection(product, direction)
		for index, penalty := range penalties.Data {
			product.Data[index] += penalty * direction.Data[index]
		}
		lengths := divideValues(norms, l.dotBlocks(direction, product))
		addScaledNodes(solution, direction, lengths)
		linalg.Scale(lengths, -1)
		addScaledNodes(residual, product, lengths)
	}
	return solution
}

func sumValues(values []float32) (sum float32) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func cloneMatrix(m linalg.Matrix) linalg.Matrix {
	clone := linalg.NewMatrix(m.RowCount, m.ColumnCount)
	copy(clone.Data, m.Data)
	return clone
}

// divideValues gives zero where a denominator is not positive, as in a system that is already solved.
func divideValues(numerators, denominators []float32) []float32 {
	quotients := make([]float32, len(numerators))
	for index, denominator := range denominators {
		if denominator > 1e-30 {
			quotients[index] = numerators[index] / denominator
		}
	}
	return quotients
}

// dotBlocks returns, for each node, the inner product of a and b over the node's block.
func (l *Layout) dotBlocks(a, b linalg.Matrix) []float32 {
	sums := make([]float32, len(l.Nodes))
	for feature := range a.RowCount {
		factors := b.Row(feature)
		for node, value := range a.Row(feature) {
			sums[node] += value * factors[node]
		}
	}
	for index, node := range l.Nodes {
		if node.block != index {
			sums[node.block] += sums[index]
		}
	}
	for index, node := range l.Nodes {
		sums[index] = sums[node.block]
	}
	return sums
}

// addScaledNodes adds each node's column of x, times its scale, to y.
func addScaledNodes(y, x linalg.Matrix, scales []float32) {
	for feature := range y.RowCount {
		sums := y.Row(feature)
		for node, value := range x.Row(feature) {
			sums[node] += value * scales[node]
		}
	}
}
