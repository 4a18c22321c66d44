package course

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// hessianStepCount steps estimate a Hessian.
	hessianStepCount = 40_000
	// minEndedShare keeps the prior finite if no course ends at its event.
	minEndedShare = 0.002
)

// Model is the chain of a step under some shares. Its weights have the same shape and meaning under any. It is immutable.
type Model struct {
	*Design

	Layout *chain.Layout
	Shares *Shares
	tables tables
}

// NewModel takes shares with the shape of the design.
func (d *Design) NewModel(shares *Shares) *Model {
	m := &Model{Design: d, Shares: shares, tables: tables{Static: d.tabulateStaticFeatures(shares)}}
	var columns []chain.Column
	for column, columnShares := range shares.Steps {
		columns = append(columns, chain.NewFixedColumn(d.StepSchema, column, columnShares, column != EventColumn))
		if column != EventColumn && column != d.GetGapColumn() {
			m.tables.Channels = append(m.tables.Channels, tabulateChannels(&columns[column])...)
		}
	}
	m.Layout = chain.NewContextLayout(columns, d.CountFeatures(), d.isRead)
	return m
}

// NewPrior returns the public weights, under which a number persists, the event ends its share of the courses, and all
// else is independent.
func (m *Model) NewPrior() linalg.Matrix {
	const lastWeight, meanWeight, residualScale = 0.3, 0.4, 0.42
	weights := m.Layout.NewIndependentWeights()
	for index, node := range m.Layout.Nodes {
		if node.Column == m.GetGapColumn() {
			continue
		}
		own := m.offsets.own + m.channelBounds[node.Column]*ownFeatureCount
		switch node.Kind {
		case chain.NodeLocation:
			weights.Row(own + ownLast)[index], weights.Row(own + ownMean)[index] = lastWeight/ownScale, meanWeight/ownScale
		case chain.NodeScale:
			weights.Row(0)[index] = float32(math.Log(residualScale) / chain.InterceptFeature)
		case chain.NodeMissing, chain.NodeClass:
		}
	}
	if !m.IsSurvival() {
		continuedShare := min(max(m.Shares.ContinuedShare, minShare), 1-minEndedShare)
		oddsRatio := (1/continuedShare - 1) * max(m.Shares.StepCount-1, minShare)
		*m.getEndingWeight(weights) = float32(math.Log(oddsRatio) / eventFeature)
	}
	return weights
}

// getEndingWeight returns the weight of the step's event in the log odds that the course ends at that step.
func (m *Model) getEndingWeight(weights linalg.Matrix) *float32 {
	return &weights.Row(m.offsets.event)[m.Layout.Columns[m.GetGapColumn()].NodeOffset]
}

// Evaluator computes the gradients of courses. It is not safe for concurrent use.
type Evaluator struct {
	model   *Model
	weights linalg.Matrix
	history *history
	chunk   *chain.Chunk
	rows    []uint32
	codes   []byte
}

// NewEvaluator evaluates courses at weights.
func (m *Model) NewEvaluator(weights linalg.Matrix) *Evaluator {
	return &Evaluator{
		model: m, weights: weights, history: newHistory(m.Design, &m.tables), chunk: m.Layout.NewChunk(),
		codes: make([]byte, len(m.StepSchema.Columns)),
	}
}

// VisitCourse passes the steps of one course to visit, in chunks that depend on no other course. visit may modify them.
func (e *Evaluator) VisitCourse(c *Courses, course int, visit func(*chain.Chunk)) {
	h, layout := e.history, e.model.Layout
	h.startCourse(c.Static, course)
	for start, end := c.Bounds[course], c.Bounds[course+1]; start < end; start += chain.ChunkSize {
		e.chunk.Resize(min(chain.ChunkSize, end-start))
		e.rows = e.rows[:0]
		for position := range e.chunk.Features.RowCount {
			e.encodeStep(e.chunk.Features.Row(position), c, start+position)
			if e.rows = append(e.rows, uint32(start+position)); start+position+1 < end {
				h.advanceStep(e.codes)
			}
		}
		linalg.Scale(e.chunk.Features.Data, 1.0/chain.FeatureUnit)
		layout.EvaluateChunk(e.chunk, e.weights, c.Steps, e.rows)
		if last := len(e.rows) - 1; start+last+1 == end && h.isLastStep(e.codes[EventColumn]) {
			// That the course ends here says nothing about the gap's nodes.
			gapNode := layout.Columns[e.model.GetGapColumn()].NodeOffset
			clear(e.chunk.Residuals.Row(last)[gapNode:])
			clear(e.chunk.Curvatures.Row(last)[gapNode:])
		}
		visit(e.chunk)
	}
}

func (e *Evaluator) encodeStep(features []float32, c *Courses, step int) {
	for column, codes := range c.Steps {
		if e.codes[column] = codes[step]; column < len(e.codes)-1 {
			e.history.recordCell(column, codes[step])
		}
	}
	for index, value := range e.history.features[:len(features)] {
		features[index] = float32(value)
	}
}

func (m *Model) visitCourses(weights linalg.Matrix, c *Courses, visit func(*chain.Chunk)) {
	evaluator := m.NewEvaluator(weights)
	for course := range c.CountCourses() {
		evaluator.VisitCourse(c, course, visit)
	}
}

// CountSampledCourses returns the size of a sample that stands for all courses. In a survival table, a course's steps
// are all alike, and cheap.
func (d *Design) CountSampledCourses() int {
	if d.IsSurvival() {
		return 4096
	}
	return 1024
}

func (m *Model) takeSample(c *Courses) *Courses {
	return c.Slice(0, min(c.CountCourses(), max(m.CountSampledCourses(), c.TakeSteps(hessianStepCount).CountCourses())))
}

// NewHessian evaluates evenly spaced steps of the first courses of c, which must have one.
func (m *Model) NewHessian(weights linalg.Matrix, c *Courses) *chain.Hessian {
	c = m.takeSample(c)
	steps, step := chain.ListRows(c.CountSteps(), hessianStepCount), uint32(0)
	hessian := m.Layout.CollectHessian(len(steps), func(visit func(*chain.Chunk)) {
		m.visitCourses(weights, c, func(chunk *chain.Chunk) {
			keptCount := 0
			for row := range chunk.Features.RowCount {
				if len(steps) > 0 && steps[0] == step {
					copy(chunk.Features.Row(keptCount), chunk.Features.Row(row))
					copy(chunk.Curvatures.Row(keptCount), chunk.Curvatures.Row(row))
					steps, keptCount = steps[1:], keptCount+1
				}
				step++
			}
			if chunk.Resize(keptCount); keptCount > 0 {
				visit(chunk)
			}
		})
	})
	hessian.SeparateNodes()
	return hessian
}

// FitWeights returns the most probable weights for c, which must have a course. priorPrecision is that of each weight.
func (m *Model) FitWeights(c *Courses, priorPrecision float64) linalg.Matrix {
	// The first steps read a sample, and only the last ones every course.
	const sampleStepCount, finalStepCount, refreshInterval, initialDamping = 9, 6, 3, 0.5
	optimizer := m.Layout.NewOptimizerFrom(m.NewPrior(), 1, initialDamping)
	var hessian *chain.Hessian
	for step := range sampleStepCount + finalStepCount {
		selected := c
		if step < sampleStepCount {
			selected = m.takeSample(c)
		} else if step == sampleStepCount {
			optimizer.ResetSlopes()
		}
		if step%refreshInterval == 0 {
			hessian = m.NewHessian(optimizer.Weights, c)
		}
		gradient := m.Layout.NewWeights()
		m.visitCourses(optimizer.Weights, selected, func(chunk *chain.Chunk) {
			m.Layout.AddProducts(gradient, chunk.Features, chunk.Residuals)
		})
		linalg.Scale(gradient.Data, 1/float32(selected.CountSteps()))
		ridge := float32(priorPrecision / float64(selected.CountSteps()))
		optimizer.TakeStep(gradient, hessian, slices.Repeat([]float32{ridge}, len(m.Layout.Nodes)), nil)
	}
	return optimizer.Weights
}
