package course

import (
	"math"
	"runtime"
	"slices"
	"sync"

	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/course"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dp"
)

// courseNorm bounds the L2 norm of one course's integer gradient in one group.
const courseNorm = 1 << 23

const minClipNorm = 0.01

// group is the weights whose gradient is clipped and released together.
type group struct {
	name string
	// share is the group's part of the budget of the gradients.
	share float64
	// clippedShare is the share of the courses that should exceed clipNorm.
	clippedShare float64
	// maxNoise bounds the predicted standard deviation of the privacy noise in the log odds of each of its nodes.
	maxNoise float64
	// indexes locates the group's weights in a weight matrix.
	indexes []int32
	// A scaled gradient of norm clipNorm becomes one of courseNorm.
	clipNorm float64
}

// clipper turns each course's gradient into integers with an L2 norm of at most courseNorm in each group.
//
// It sums the gradients of all steps before it clips, so the bound holds at any length, and steps whose errors cancel
// use up none of it. The result depends only on the course, the weights and the clipper, which are released values.
type clipper struct {
	model  *course.Model
	groups []*group
	// scales multiplies each node's residual.
	scales []float32
}

// visitGradients passes each course's scaled gradient in each group to the visitors that newVisitor returns, one for
// each of several concurrent tasks.
func (c *clipper) visitGradients(
	weights linalg.Matrix, courses *course.Courses, newVisitor func() func(index, groupIndex int, gradient []float32),
) {
	layout, taskCount := c.model.Layout, runtime.GOMAXPROCS(0)
	parallel.RunTasks(taskCount, func(task int) {
		visit, evaluator := newVisitor(), c.model.NewEvaluator(weights)
		sums, buffer := layout.NewWeights(), make([]float32, len(weights.Data))
		for index := task; index < courses.CountCourses(); index += taskCount {
			layout.ClearProducts(sums)
			evaluator.VisitCourse(courses, index, func(chunk *chain.Chunk) {
				for row := range chunk.Residuals.RowCount {
					linalg.MultiplyElements(chunk.Residuals.Row(row), c.scales)
				}
				layout.AddProducts(sums, chunk.Features, chunk.Residuals)
			})
			for groupIndex, g := range c.groups {
				gradient := buffer[:len(g.indexes)]
				for position, weight := range g.indexes {
					gradient[position] = sums.Data[weight]
				}
				visit(index, groupIndex, gradient)
			}
		}
	})
}

// sumGradients returns, for each group, the exact sum of the courses' integer gradients, followed by the number of
// courses that were clipped.
func (c *clipper) sumGradients(weights linalg.Matrix, courses *course.Courses) [][]int64 {
	newSums := func() (sums [][]int64) {
		for _, g := range c.groups {
			sums = append(sums, make([]int64, len(g.indexes)+1))
		}
		return sums
	}
	var mutex sync.Mutex
	var taskSums [][][]int64
	c.visitGradients(weights, courses, func() func(int, int, []float32) {
		sums, quantized := newSums(), make([]int32, len(weights.Data)+1)
		mutex.Lock()
		defer mutex.Unlock()
		taskSums = append(taskSums, sums)
		return func(_, groupIndex int, gradient []float32) {
			clipNorm := c.groups[groupIndex].clipNorm
			dp.QuantizeVector(quantized, gradient, clipNorm, courseNorm)
			if quantized[len(gradient)] = 0; measureNorm(gradient) > clipNorm {
				quantized[len(gradient)] = 1
			}
			addIntegers(sums[groupIndex], quantized)
		}
	})
	totals := newSums()
	for _, sums := range taskSums {
		for groupIndex, total := range totals {
			addIntegers(total, sums[groupIndex])
		}
	}
	return totals
}

func addIntegers[Integer int32 | int64](sums []int64, values []Integer) {
	for index, value := range values[:len(sums)] {
		sums[index] += int64(value)
	}
}

// getUnit returns the value of a node's gradient that the integer 1 stands for.
func (c *clipper) getUnit(g *group, node int) float64 {
	return g.clipNorm / courseNorm / float64(c.scales[node])
}

// chooseClipNorms takes synthetic courses.
func (c *clipper) chooseClipNorms(weights linalg.Matrix, synthetic *course.Courses) {
	norms := make([][]float64, len(c.groups))
	for groupIndex := range norms {
		norms[groupIndex] = slices.Repeat([]float64{0}, synthetic.CountCourses())
	}
	c.visitGradients(weights, synthetic, func() func(int, int, []float32) {
		return func(index, groupIndex int, gradient []float32) {
			norms[groupIndex][index] = measureNorm(gradient)
		}
	})
	for groupIndex, g := range c.groups {
		slices.Sort(norms[groupIndex])
		g.clipNorm = max(stat.Quantile(1-g.clippedShare, stat.Empirical, norms[groupIndex], nil), minClipNorm)
	}
}

func measureNorm(gradient []float32) float64 {
	return math.Sqrt(float64(linalg.Dot(gradient, gradient)))
}

// adaptClipNorm moves the norm toward clippedShare, given the noisy share that it clipped. Synthetic norms would
// mislead: real courses have errors that the model lacks, and an early model has a few courses that diverge.
func (g *group) adaptClipNorm(share, sigma float64) {
	const rate, maxLogRatio = 0.15, 2
	padding := 4*sigma + g.clippedShare/4
	logRatio := math.Log((max(share, -padding/2) + padding) / (g.clippedShare + padding))
	g.clipNorm = max(g.clipNorm*math.Exp(rate*min(logRatio, maxLogRatio)), minClipNorm)
}
