package chain

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// ChunkSize is the largest number of rows in a Chunk.
	ChunkSize = 64
	// maxScaleResidual limits the influence of an outlier on a scale.
	maxScaleResidual = 8
	// minWidth is the least width of a level, in scales. A real row can have a level whose share is zero.
	minWidth = 0.01
)

// Chunk holds the evaluation of a few rows. Each row's values depend on no other row.
type Chunk struct {
	// A row's gradient of the log likelihood is the outer product of its Features and its Residuals.
	Features, Residuals linalg.Matrix
	// Curvatures holds each node's second derivative, but the probability of a class in a softmax.
	Curvatures linalg.Matrix

	outputs linalg.Matrix
	// couplings is empty unless the layout has joint numbers. A location node has the mixed derivative with its scale.
	couplings linalg.Matrix
}

// VisitChunks evaluates the given rows of columns, which are in the schema's order. visit may modify the chunk.
func (l *Layout) VisitChunks(weights linalg.Matrix, columns [][]byte, rows []uint32, visit func(chunk *Chunk)) {
	c := l.NewChunk()
	for chunkRows := range slices.Chunk(rows, ChunkSize) {
		c.Resize(len(chunkRows))
		l.encodeRows(c.Features, columns, chunkRows)
		l.EvaluateChunk(c, weights, columns, chunkRows)
		visit(c)
	}
}

// NewChunk returns a chunk of ChunkSize rows.
func (l *Layout) NewChunk() *Chunk {
	c := &Chunk{Features: linalg.NewMatrix(ChunkSize, len(l.IsPrimary))}
	for _, m := range []*linalg.Matrix{&c.Residuals, &c.Curvatures, &c.outputs} {
		*m = linalg.NewMatrix(ChunkSize, len(l.Nodes))
	}
	if l.hasJointNumbers {
		c.couplings = linalg.NewMatrix(ChunkSize, len(l.Nodes))
	}
	return c
}

// Resize gives the chunk rowCount rows, up to ChunkSize.
func (c *Chunk) Resize(rowCount int) {
	for _, m := range []*linalg.Matrix{&c.Features, &c.Residuals, &c.Curvatures, &c.outputs, &c.couplings} {
		m.RowCount, m.Data = rowCount, m.Data[:rowCount*m.Stride]
	}
}

// EvaluateChunk takes the Features of the given rows of columns, and sets their Residuals and Curvatures.
func (l *Layout) EvaluateChunk(c *Chunk, weights linalg.Matrix, columns [][]byte, rows []uint32) {
	l.computeOutputs(c.outputs, c.Features, weights)
	clear(c.Residuals.Data)
	clear(c.Curvatures.Data)
	clear(c.couplings.Data)
	for index := range l.Columns {
		l.Columns[index].differentiateCells(c, columns[l.Columns[index].Index], rows)
	}
}

// ListRows returns the indexes of up to maxCount evenly spaced rows of rowCount.
func ListRows(rowCount, maxCount int) []uint32 {
	rows := make([]uint32, min(rowCount, maxCount))
	for index := range rows {
		rows[index] = uint32(index * rowCount / len(rows))
	}
	return rows
}

func (l *Layout) encodeRows(features linalg.Matrix, columns [][]byte, rows []uint32) {
	for position := range rows {
		features.Data[position*features.Stride] = InterceptFeature
	}
	for index := range l.Columns {
		c := &l.Columns[index]
		codes, table, width := columns[c.Index], c.Features.Data, c.Features.ColumnCount
		for position, row := range rows {
			copy(features.Data[position*features.Stride+c.FeatureOffset:], table[int(codes[row])*width:][:width])
		}
	}
}

func (c *Column) differentiateCells(chunk *Chunk, codes []byte, rows []uint32) {
	start, end := c.getValueNodes()
	outputs, residuals, curvatures := chunk.outputs.Data, chunk.Residuals.Data, chunk.Curvatures.Data
	for position, row := range rows {
		code := codes[row]
		offset := position * chunk.outputs.Stride
		isMissing := code == c.MissingCode()
		if node := offset + c.NodeOffset; c.HasMissingNode {
			residuals[node], curvatures[node] = differentiateLogit(outputs[node], isMissing)
		}
		node := offset + start
		switch {
		case isMissing || start == end:
		case c.IsNumber:
			coupling := c.differentiateNumber(residuals[node:], curvatures[node:], outputs[node:], int(code))
			if chunk.couplings.Data != nil {
				chunk.couplings.Data[node] = coupling
				// The likelihood is constant beyond a scale's limits, so a residual that points outward would never vanish.
				if logScale := outputs[node+1]; (logScale-clampValue(logScale, minLogScale, maxLogScale))*residuals[node+1] > 0 {
					residuals[node+1] = 0
				}
			}
		case end-start == 1:
			residuals[node], curvatures[node] = differentiateLogit(outputs[node], c.groups[code] == 1)
		default:
			probabilities := curvatures[node : offset+end]
			computeSoftmax(probabilities, outputs[node:offset+end])
			for group, probability := range probabilities {
				residuals[node+group] = -probability
			}
			residuals[node+int(c.groups[code])]++
		}
	}
}

func differentiateLogit(logit float32, isTrue bool) (residual, curvature float32) {
	probability := computeSigmoid(logit)
	residual = -probability
	if isTrue {
		residual++
	}
	return residual, probability * (1 - probability)
}

// standardizeLevel returns the bounds of a level in the standard logistic distribution, and 1/scale.
func (c *Column) standardizeLevel(outputs []float32, level int) (low, high, precision float32) {
	precision = computeExp(-clampValue(outputs[1], minLogScale, maxLogScale))
	return (c.cutPoints[level] - outputs[0]) * precision, (c.cutPoints[level+1] - outputs[0]) * precision, precision
}

func (c *Column) differentiateNumber(residuals, curvatures, outputs []float32, level int) (coupling float32) {
	low, high, precision := c.standardizeLevel(outputs, level)
	below, above := computeSigmoid(low), computeSigmoid(-high)
	lowDensity, highDensity := below*(1-below), above*(1-above)
	width := high - low
	widthTerm := 1 - width/2 + width*width/12
	if width > 1 {
		widthTerm = width / (computeExp(width) - 1)
	}
	residuals[0] = (below - above) * precision
	residuals[1] = clampValue(low*below-high*above-widthTerm, -maxScaleResidual, maxScaleResidual)
	curvatures[0] = (lowDensity + highDensity) * precision * precision
	curvatures[1] = low*low*lowDensity + high*high*highDensity + widthTerm
	return (low*lowDensity + high*highDensity) * precision
}

// ComputeGradient returns the mean gradient of the log likelihood of the given rows.
func (l *Layout) ComputeGradient(weights linalg.Matrix, columns [][]byte, rows []uint32) linalg.Matrix {
	gradient := l.NewWeights()
	l.VisitChunks(
		weights,
		columns,
		rows,
		func(chunk *Chunk) { l.AddProducts(gradient, chunk.Features, chunk.Residuals) },
	)
	linalg.MultiplyElements(gradient.Data, l.mask.Data)
	linalg.Scale(gradient.Data, 1/float32(len(rows)))
	return gradient
}

// ComputeLogLikelihood returns the mean log likelihood of the given rows, without the constant
// probabilities of missing cells and of the levels within a group.
func (l *Layout) ComputeLogLikelihood(weights linalg.Matrix, columns [][]byte, rows []uint32) (mean float64) {
	remaining := rows
	l.VisitChunks(weights, columns, rows, func(chunk *Chunk) {
		for position, row := range remaining[:chunk.outputs.RowCount] {
			for index := range l.Columns {
				c := &l.Columns[index]
				mean += c.computeLogProbability(chunk.outputs.Row(position), columns[c.Index][row])
			}
		}
		remaining = remaining[chunk.outputs.RowCount:]
	})
	return mean / float64(len(rows))
}

func (c *Column) computeLogProbability(outputs []float32, code byte) float64 {
	probability := 1.0
	if c.HasMissingNode && code == c.MissingCode() {
		probability = float64(computeSigmoid(outputs[c.NodeOffset]))
	} else if c.HasMissingNode {
		probability = float64(computeSigmoid(-outputs[c.NodeOffset]))
	}
	start, end := c.getValueNodes()
	switch {
	case code == c.MissingCode() || start == end:
	case c.IsNumber:
		low, high, _ := c.standardizeLevel(outputs[start:], int(code))
		probability *= float64(computeSigmoid(high)) * float64(computeSigmoid(-low)) *
			float64(1-computeExp(-max(high-low, minWidth)))
	case end-start == 1:
		probability *= float64(computeSigmoid(outputs[start] * (2*float32(c.groups[code]) - 1)))
	default:
		var probabilities [maxGroupCount]float32
		computeSoftmax(probabilities[:end-start], outputs[start:end])
		probability *= float64(probabilities[c.groups[code]])
	}
	return math.Log(probability)
}

func clampValue(value, low, high float32) float32 {
	if value < low {
		return low
	}
	if value > high {
		return high
	}
	return value
}

// fractionalPowers holds the bits of 2^(index/256).
var fractionalPowers = func() (table [256]uint32) {
	for index := range table {
		table[index] = math.Float32bits(float32(math.Exp2(float64(index) / 256)))
	}
	return table
}()

// computeExp clamps x to ±30, and has a relative error below 1e-5. Adding roundingOffset leaves the nearest
// integer in the low bits, without the latency of a conversion.
func computeExp(x float32) float32 {
	const roundingOffset, mantissaBits = 3 << 22, 23
	steps := float32(clampValue(x, -30, 30) * (256 * math.Log2E))
	rounded := steps + roundingOffset
	integer := math.Float32bits(rounded)
	return math.Float32frombits(fractionalPowers[byte(integer)]+integer>>8<<mantissaBits) *
		(1 + (steps-(rounded-roundingOffset))*(math.Ln2/256))
}

func computeSigmoid(x float32) float32 { return 1 / (1 + computeExp(-x)) }

func computeSoftmax(probabilities, logits []float32) {
	sum := float32(0)
	for index, logit := range logits {
		probabilities[index] = computeExp(logit)
		sum += probabilities[index]
	}
	linalg.Scale(probabilities, 1/sum)
}
