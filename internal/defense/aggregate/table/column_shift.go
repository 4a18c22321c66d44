package table

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// searchRowCount is the number of the view's rows over which a trigger's effect is averaged.
	searchRowCount = 128
	// triggerTailShare of a number's cells are beyond each value that the search tries.
	triggerTailShare = 0.001
)

// shiftSearch finds, for each column of the chain, the triggers whose effects colluders can shift most.
//
// A trigger's effect is the mean change that it causes in the log odds between two values of the column,
// given the chain's other columns. The search ranks single values by a first-order estimate, joins the
// best ones, moves each weight to the end of its interval, and then evaluates the shift exactly.
type shiftSearch struct {
	fit      *chainFit
	patients [][]byte
	rows     []uint32
	baseline rowMeans
	// candidates holds the values of all columns.
	candidates []triggerValue
}

// triggerValue sets one column of the layout to a code.
type triggerValue struct {
	column int
	code   byte
	// change is the difference that the value makes.
	change rowMeans
}

// rowMeans holds the mean features and residuals of some rows.
type rowMeans struct{ features, residuals []float32 }

// searchColumnShifts takes rows of the view.
func (f *chainFit) searchColumnShifts(patients *batch.Batch) []protocol.ColumnShift {
	s := &shiftSearch{
		fit: f, patients: sampleRows(patients.Schema, []*batch.Batch{patients}, searchRowCount).Columns,
		rows: chain.ListRows(searchRowCount, searchRowCount),
	}
	s.baseline = s.measureMeans(s.patients)
	for index := range f.layout.Columns {
		for _, value := range listChainValues(patients.Schema, &f.layout.Columns[index], triggerTailShare) {
			s.candidates = append(s.candidates, triggerValue{column: index, code: value.code})
		}
	}
	parallel.RunTasks(len(s.candidates), func(index int) {
		s.candidates[index].change = s.measureChange(s.setValues(s.patients, s.candidates[index]), s.baseline)
	})
	shifts := make([]protocol.ColumnShift, len(f.layout.Columns))
	parallel.RunTasks(len(shifts), func(index int) {
		shifts[index] = protocol.ColumnShift{
			Column: patients.Schema.Columns[f.layout.Columns[index].Index].Name, Shifts: s.searchTarget(index),
		}
	})
	slices.SortFunc(shifts, func(a, b protocol.ColumnShift) int {
		return cmp.Compare(patients.Schema.FindColumn(a.Column), patients.Schema.FindColumn(b.Column))
	})
	return shifts
}

func (s *shiftSearch) setValues(columns [][]byte, values ...triggerValue) [][]byte {
	columns = slices.Clone(columns)
	for _, value := range values {
		columns[s.fit.layout.Columns[value.column].Index] = slices.Repeat([]byte{value.code}, searchRowCount)
	}
	return columns
}

func (s *shiftSearch) measureMeans(columns [][]byte) rowMeans {
	weights := s.fit.weights
	means := rowMeans{make([]float32, weights.RowCount), make([]float32, weights.ColumnCount)}
	s.fit.layout.VisitChunks(weights, columns, s.rows, func(chunk *chain.Chunk) {
		for row := range chunk.Features.RowCount {
			linalg.AddScaled(means.features, chunk.Features.Row(row), 1.0/searchRowCount)
			linalg.AddScaled(means.residuals, chunk.Residuals.Row(row), 1.0/searchRowCount)
		}
	})
	return means
}

func (s *shiftSearch) measureChange(columns [][]byte, baseline rowMeans) rowMeans {
	change := s.measureMeans(columns)
	linalg.AddScaled(change.features, baseline.features, -1)
	linalg.AddScaled(change.residuals, baseline.residuals, -1)
	return change
}

// contrastValues returns the two values whose log odds are a column's outcome: a number's quartiles, or a
// category's two most frequent levels.
func (s *shiftSearch) contrastValues(index int) (low, high triggerValue) {
	c := &s.fit.layout.Columns[index]
	low.column, high.column = index, index
	if !c.IsNumber {
		levels := c.ListGroupLevels()
		low.code, high.code = levels[0], levels[min(1, len(levels)-1)]
		return low, high
	}
	for _, tail := range []float64{0.25, 0.05, triggerTailShare} {
		if low.code == high.code {
			low.code, high.code = c.FindQuantile(tail), c.FindQuantile(1-tail)
		}
	}
	return low, high
}

func (s *shiftSearch) searchTarget(target int) []protocol.SearchedShift {
	low, high := s.contrastValues(target)
	contrast := s.measureChange(s.setValues(s.patients, high), s.measureMeans(s.setValues(s.patients, low)))
	layout := s.fit.layout
	differentiateLogOdds := func(trigger []triggerValue) linalg.Matrix {
		triggered := s.setValues(s.patients, trigger...)
		gradient := layout.ComputeGradient(s.fit.weights, s.setValues(triggered, high), s.rows)
		linalg.AddScaled(
			gradient.Data,
			layout.ComputeGradient(s.fit.weights, s.setValues(triggered, low), s.rows).Data,
			-1,
		)
		return gradient
	}
	measureEffect := func(weights linalg.Matrix, trigger []triggerValue) (effect float64) {
		for index, columns := range [][][]byte{s.patients, s.setValues(s.patients, trigger...)} {
			logOdds := layout.ComputeLogLikelihood(weights, s.setValues(columns, high), s.rows) -
				layout.ComputeLogLikelihood(weights, s.setValues(columns, low), s.rows)
			effect += float64(2*index-1) * logOdds
		}
		return effect
	}
	baseline := differentiateLogOdds(nil)
	shifts := make([]protocol.SearchedShift, len(boundValueCounts))
	for _, sign := range []float32{1, -1} {
		ranked := s.rankValues(target, contrast, sign)
		largest := 0.0
		for index, valueCount := range boundValueCounts {
			trigger := ranked[:min(valueCount, len(ranked))]
			gradient := differentiateLogOdds(trigger)
			linalg.Combine(gradient.Data, sign, baseline.Data, -sign)
			shift := measureEffect(s.pushWeights(gradient), trigger) - measureEffect(s.fit.weights, trigger)
			largest = max(largest, math.Abs(shift), shifts[index].LogOdds)
			shifts[index] = protocol.SearchedShift{ValueCount: valueCount, LogOdds: roundLogOdds(largest)}
		}
	}
	return shifts
}

// pushWeights moves every weight to the end of its interval that gradient favors.
func (s *shiftSearch) pushWeights(gradient linalg.Matrix) linalg.Matrix {
	pushed := s.fit.layout.NewWeights()
	for index, slope := range gradient.Data {
		pushed.Data[index] = s.pushWeight(index, slope)
	}
	return pushed
}

func (s *shiftSearch) pushWeight(index int, slope float32) float32 {
	const minSlope = 1e-6
	switch {
	case slope > minSlope:
		return s.fit.highs.Data[index]
	case slope < -minSlope:
		return s.fit.lows.Data[index]
	}
	return s.fit.weights.Data[index]
}

// rankValues returns the best value of each other column, from the largest shift times sign. A value acts
// through its features in the nodes that the target changes, and through the nodes that read the target.
func (s *shiftSearch) rankValues(target int, contrast rowMeans, sign float32) (ranked []triggerValue) {
	sumGains := func(index int, features, residuals []float32) (gain float32) {
		c := &s.fit.layout.Columns[index]
		for feature := c.FeatureOffset; feature < c.FeatureOffset+c.Features.ColumnCount; feature++ {
			for node := c.NodeOffset + c.NodeCount; node < len(residuals); node++ {
				slope, weight := sign*features[feature]*residuals[node], feature*len(residuals)+node
				gain += slope * (s.pushWeight(weight, slope) - s.fit.weights.Data[weight])
			}
		}
		return gain
	}
	gains := make([]float32, len(s.fit.layout.Columns))
	for _, value := range s.candidates {
		if value.column == target {
			continue
		}
		gain := sumGains(value.column, value.change.features, contrast.residuals) +
			sumGains(target, contrast.features, value.change.residuals)
		if len(ranked) == 0 || ranked[len(ranked)-1].column != value.column {
			ranked = append(ranked, value)
		}
		if gain > gains[value.column] {
			gains[value.column], ranked[len(ranked)-1] = gain, value
		}
	}
	slices.SortStableFunc(ranked, func(a, b triggerValue) int { return cmp.Compare(gains[b.column], gains[a.column]) })
	return ranked
}
