package chainfit

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// maxResidual keeps every sum over a chunk exact in float32.
	maxResidual = 1<<24/(chain.ChunkSize*(chain.MaxFeature+1)) - 1
	// rowNorm bounds the L2 norm of one row's integer gradient. Every node reads the intercept, so that
	// also bounds each residual by maxResidual.
	rowNorm = maxResidual * chain.InterceptFeature * chain.FeatureUnit
)

// clipper turns each row's gradient into integers with an L2 norm of at most rowNorm.
//
// That gradient is the product of the row's integer features and its integer residuals, over the weights
// that the layout reads. Its norm is verified in integers. It depends only on the row, the weights and the
// clipper, which are released values, so one patient moves a sum by at most RowBound·rowNorm.
type clipper struct {
	layout *chain.Layout
	// scales multiplies each node's residual. A scaled gradient of norm clipNorm becomes one of rowNorm.
	scales   []float32
	clipNorm float64
}

// assertBoundedFeatures panics unless all features are finite and within chain.MaxFeature, as a row's norm requires.
// The layout is a released value, so the panic reveals nothing.
func assertBoundedFeatures(layout *chain.Layout) {
	for _, column := range layout.Columns {
		for _, feature := range column.Features.Data {
			if isBounded := math.Abs(float64(feature))*chain.FeatureUnit <= chain.MaxFeature; !isBounded {
				panic(fmt.Sprintf("chainfit: column %d has the feature %g; expected a magnitude of at most %d/%d",
					column.Index, feature, chain.MaxFeature, chain.FeatureUnit))
			}
		}
	}
}

// visitChunks is Layout.VisitChunks, with a scale's residual close to the squared error. The likelihood's own would
// overstate the variance of any error with lighter tails than the logistic's, and so weaken strong correlations.
func (c *clipper) visitChunks(weights linalg.Matrix, columns [][]byte, rows []uint32, visit func(*chain.Chunk)) {
	// With these, the residual keeps the mean zero and its slope in the log scale.
	const linearFactor, quadraticFactor = 0.71, 0.133
	c.layout.VisitChunks(weights, columns, rows, func(chunk *chain.Chunk) {
		for index, node := range c.layout.Nodes {
			for row := 0; node.Kind == chain.NodeScale && row < chunk.Residuals.RowCount; row++ {
				position := row*chunk.Residuals.Stride + index
				residual := chunk.Residuals.Data[position]
				chunk.Residuals.Data[position] = linearFactor*residual +
					quadraticFactor*(residual*residual-chunk.Curvatures.Data[position])
			}
		}
		visit(chunk)
	})
}

// measureFeatures writes the squared norm of the integer features that each node reads.
func (c *clipper) measureFeatures(squaredNorms []int64, features []float32) {
	var all, primary int64
	columns, nodes, isPrimary := c.layout.Columns, c.layout.Nodes, c.layout.IsPrimary[:len(features)]
	feature := 0
	for index := range columns {
		column := &columns[index]
		for end := column.FeatureOffset; feature < end; feature++ {
			integer := int64(features[feature] * chain.FeatureUnit)
			all += integer * integer
			if isPrimary[feature] {
				primary += integer * integer
			}
		}
		for node, end := column.NodeOffset, column.NodeOffset+column.NodeCount; node < end; node++ {
			squaredNorm := primary
			if nodes[node].Kind.ReadsAllFeatures() {
				squaredNorm = all
			}
			squaredNorms[node] = squaredNorm
		}
	}
}

// scaleResiduals multiplies a row's residuals by the scales, and returns the norm of its gradient.
func (c *clipper) scaleResiduals(residuals []float32, squaredFeatureNorms []int64) float64 {
	linalg.MultiplyElements(residuals, c.scales)
	squaredNorm := 0.0
	for node, residual := range residuals {
		squaredNorm += float64(residual*residual) * float64(squaredFeatureNorms[node])
	}
	return math.Sqrt(squaredNorm) / chain.FeatureUnit
}

// quantizeResiduals replaces a row's residuals by clipped integers, or by zeros if they are not finite.
func (c *clipper) quantizeResiduals(residuals []float32, squaredFeatureNorms []int64) {
	const roundingMargin = 1 - 1e-5
	factor := float32(roundingMargin * rowNorm / chain.FeatureUnit /
		max(c.scaleResiduals(residuals, squaredFeatureNorms), c.clipNorm))
	squaredNorm := int64(0)
	for node, residual := range residuals {
		integer := min(max(int64(residual*factor), -maxResidual-1), maxResidual+1)
		residuals[node] = float32(integer)
		squaredNorm += integer * integer * squaredFeatureNorms[node]
	}
	if squaredNorm > rowNorm*rowNorm {
		clear(residuals)
	}
}

// sumGradients returns the exact sum of the rows' integer gradients, in the layout of the weights.
func (c *clipper) sumGradients(weights linalg.Matrix, columns [][]byte, rows []uint32) []int64 {
	totals := make([]int64, len(weights.Data))
	tasks := slices.Collect(slices.Chunk(rows, len(rows)/runtime.GOMAXPROCS(0)+chain.ChunkSize))
	var mutex sync.Mutex
	parallel.RunTasks(len(tasks), func(task int) {
		sums, products := make([]int64, len(totals)), c.layout.NewWeights()
		squaredFeatureNorms := make([]int64, len(c.scales))
		c.visitChunks(weights, columns, tasks[task], func(chunk *chain.Chunk) {
			for row := range chunk.Features.RowCount {
				c.measureFeatures(squaredFeatureNorms, chunk.Features.Row(row))
				c.quantizeResiduals(chunk.Residuals.Row(row), squaredFeatureNorms)
			}
			clear(products.Data)
			c.layout.AddProducts(products, chunk.Features, chunk.Residuals)
			for index, product := range products.Data {
				sums[index] += int64(product * chain.FeatureUnit)
			}
		})
		mutex.Lock()
		defer mutex.Unlock()
		for index, sum := range sums {
			if c.layout.IsRead(index/weights.ColumnCount, index%weights.ColumnCount) {
				totals[index] += sum
			}
		}
	})
	return totals
}

// weighCurvatures scales a chunk's curvatures by the factor with which clipping reduces each node's gradient.
// A logit's gradient comes mostly from the rows that have its rarer value, so that value decides the factor.
func (c *clipper) weighCurvatures(chunk *chain.Chunk) {
	squaredFeatureNorms := make([]int64, len(c.scales))
	for row := range chunk.Features.RowCount {
		c.measureFeatures(squaredFeatureNorms, chunk.Features.Row(row))
		residuals, curvatures := chunk.Residuals.Row(row), chunk.Curvatures.Row(row)
		norm := c.scaleResiduals(residuals, squaredFeatureNorms)
		for index, node := range c.layout.Nodes {
			squaredNorm := norm * norm
			if node.Kind == chain.NodeClass || node.Kind == chain.NodeMissing {
				residual := (1 - curvatures[index]) * c.scales[index]
				squaredNorm += float64(residual*residual-residuals[index]*residuals[index]) *
					float64(squaredFeatureNorms[index]) / (chain.FeatureUnit * chain.FeatureUnit)
			}
			if squaredNorm > c.clipNorm*c.clipNorm {
				curvatures[index] *= float32(c.clipNorm / math.Sqrt(squaredNorm))
			}
		}
	}
}

// getUnit returns the value of a node's gradient that the integer 1 stands for.
func (c *clipper) getUnit(node int) float64 { return c.clipNorm / rowNorm / float64(c.scales[node]) }

// chooseClipNorm sets the norm that removes clippedFraction of the total norm of the given synthetic rows.
func (c *clipper) chooseClipNorm(weights linalg.Matrix, columns [][]byte, rows []uint32, clippedFraction float64) {
	const minClipNorm = 0.01
	var norms []float64
	total := 0.0
	squaredFeatureNorms := make([]int64, len(c.scales))
	c.visitChunks(weights, columns, rows, func(chunk *chain.Chunk) {
		for row := range chunk.Features.RowCount {
			c.measureFeatures(squaredFeatureNorms, chunk.Features.Row(row))
			norms = append(norms, c.scaleResiduals(chunk.Residuals.Row(row), squaredFeatureNorms))
			total += norms[len(norms)-1]
		}
	})
	slices.Sort(norms)
	keptSum := (1 - clippedFraction) * total
	for index, norm := range norms {
		c.clipNorm = max(keptSum/float64(len(norms)-index), minClipNorm)
		if c.clipNorm <= norm {
			break
		}
		keptSum -= norm
	}
}
