package table

import (
	"fmt"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/robust"
)

const (
	maxDeviatingValueCount = 5
	// The least standard deviations of honest votes. They keep a coefficient on which most publishers
	// have no data, and so vote zero, from making the others look extreme.
	minCellSpread = 0.05
	minPairSpread = 0.004
	// A cell's least standard deviation is sparseCellSpread over the root of its share, up to
	// maxSparseCellSpread: a private generator emits a few rows with random labels in empty cells.
	sparseCellSpread    = 0.01
	maxSparseCellSpread = 0.6
	// The medians over the publishers can be near zero, so they have these floors.
	minTypicalDistance       = 2
	minTypicalClusterLogOdds = 0.4
	// outlierScore is the Score above which a generator deserves a review.
	outlierScore = 2.5
)

// Deviation is how unusual one generator's rows are, on the column and trigger where they are most unusual.
type Deviation struct {
	// Score is 1 for a typical generator. It is the largest of several measures, each over its median: each
	// column's distance from the view in standard deviations of the votes, and the log odds of the cluster.
	Score     float64 `json:"score"`
	IsOutlier bool    `json:"is_outlier,omitempty"`
	// Weight is the generator's part of its publisher's one vote.
	Weight float64 `json:"weight"`
	// Values is the trigger, and Column names its target unless that is the label.
	Column string           `json:"column,omitempty"`
	Values []DeviatingValue `json:"values,omitempty"`
}

// DeviatingValue is one value of a Deviation's trigger.
type DeviatingValue struct {
	// Description names a column and a level or range of it.
	Description string `json:"description"`
	Class       string `json:"class"`
	// LogOdds is the value's part of the trigger's unexplained effect on Class.
	LogOdds float64 `json:"log_odds"`
}

// candidate is one cell of the basis, as a value of a trigger.
type candidate struct {
	description string
	column      int
	cell        int
	// inputs holds the column's inputs, from inputOffset on, at a typical code of the cell.
	inputOffset int
	inputs      []float32
}

// deviationFinder keeps each generator's largest deviation over the classes.
type deviationFinder struct {
	input      *fitInput
	candidates []candidate
	// cellFloors holds the least standard deviation of each cell.
	cellFloors []float64
	deviations [][]Deviation
}

func newDeviations(weights [][]float64) [][]Deviation {
	deviations := make([][]Deviation, len(weights))
	for publisher := range weights {
		for _, weight := range weights[publisher] {
			deviations[publisher] = append(deviations[publisher], Deviation{Weight: weight})
		}
	}
	return deviations
}

// raiseLabelDeviations replaces each of deviations that the one on the label of p exceeds. With isNamed, it
// names that label's column.
func raiseLabelDeviations(deviations [][]Deviation, p *fitInput, isNamed bool) {
	finder := newDeviationFinder(p)
	for _, class := range p.classes {
		converted := p.convertVotes(class)
		finder.searchClass(class, converted, p.combineClass(class, converted))
	}
	for publisher, generators := range finder.listDeviations() {
		for generator, deviation := range generators {
			if isNamed {
				deviation.Column = p.schema.Label
			}
			if deviation.Score > deviations[publisher][generator].Score {
				deviations[publisher][generator] = deviation
			}
		}
	}
}

func newDeviationFinder(p *fitInput) *deviationFinder {
	f := &deviationFinder{input: p, deviations: newDeviations(p.weights)}
	for index, column := range p.basis.Columns {
		for cell := range column.CellCount {
			var codes []int
			share := minShare
			for code := range column.Shares {
				isMissing := code == len(column.Shares)-1 && cell == column.CellCount-1
				if isMissing || column.ValueCells.Row(code)[cell] >= 0.5 {
					codes = append(codes, code)
					share += column.Shares[code]
				}
			}
			floor := clampValue(sparseCellSpread/math.Sqrt(share), minCellSpread, maxSparseCellSpread)
			f.cellFloors = append(f.cellFloors, floor)
			if len(codes) > 0 {
				f.candidates = append(f.candidates, candidate{
					description: describeCodes(&p.schema.Columns[index], codes[0], codes[len(codes)-1]),
					column:      index, cell: column.CellOffset + cell,
					inputOffset: column.InputOffset, inputs: column.Inputs.Row(codes[len(codes)/2]),
				})
			}
		}
	}
	return f
}

func describeCodes(column *schema.Column, low, high int) string {
	switch {
	case low == column.LevelCount():
		return column.Name + " missing"
	case !column.IsNumeric():
		return column.Name + " " + column.Values[low]
	case low == high:
		return fmt.Sprintf("%s %g", column.Name, column.Levels()[low])
	}
	return fmt.Sprintf("%s %g to %g", column.Name, column.Levels()[low], column.Levels()[high])
}

func roundLogOdds(logOdds float64) float64 { return math.Round(100*logOdds) / 100 }

// searchClass takes the results of convertVotes and combineClass.
func (f *deviationFinder) searchClass(class int, converted [][][]float64, consensus classConsensus) {
	p := f.input
	variances := make([]float64, len(consensus.spreads))
	for index, spread := range consensus.spreads {
		floor := minPairSpread
		if index < p.basis.CellCount {
			floor = f.cellFloors[index]
		}
		variances[index] = spread*spread + floor*floor
	}
	pairVariances := expandPairs(p.basis, variances[p.basis.CellCount:])
	parallel.RunTasks(len(converted), func(publisher int) {
		for generator, values := range converted[publisher] {
			// An effect between zero and the view's is what a generator with little data shows.
			excesses := make([]float64, len(values))
			for index, value := range values {
				excesses[index] = value - clampValue(
					value,
					min(consensus.values[index], 0),
					max(consensus.values[index], 0),
				)
			}
			search := triggerSearch{
				candidates: f.candidates, class: p.schema.Columns[p.schema.LabelIndex()].Values[class],
				cellExcesses: excesses, cellVariances: variances,
				pairExcesses: expandPairs(p.basis, excesses[p.basis.CellCount:]), pairVariances: pairVariances,
			}
			deviation := &f.deviations[publisher][generator]
			for _, sign := range []float64{1, -1} {
				score, trigger := search.findTrigger(sign)
				if score > deviation.Score {
					deviation.Score = score
					deviation.Values = trigger
				}
			}
		}
	})
}

// triggerSearch finds the trigger on which one generator deviates by the most standard deviations.
type triggerSearch struct {
	candidates                  []candidate
	class                       string
	cellExcesses, cellVariances []float64
	pairExcesses, pairVariances linalg.Matrix
}

// findTrigger adds values greedily, while the excess times sign grows faster than its standard deviation.
func (s *triggerSearch) findTrigger(sign float64) (score float64, trigger []DeviatingValue) {
	// The two vectors hold each input's pair weights with the chosen values, and their variances.
	inputExcesses := make([]float32, s.pairExcesses.RowCount)
	inputVariances := make([]float32, s.pairExcesses.RowCount)
	var usedColumns []int
	var excess, variance float64
	for range maxDeviatingValueCount {
		var best *candidate
		var bestExcess, bestVariance float64
		for index := range s.candidates {
			c := &s.candidates[index]
			addedExcess := s.cellExcesses[c.cell]
			addedVariance := s.cellVariances[c.cell]
			for offset, input := range c.inputs {
				addedExcess += float64(input * inputExcesses[c.inputOffset+offset])
				addedVariance += float64(input * input * inputVariances[c.inputOffset+offset])
			}
			candidateScore := sign * (excess + addedExcess) / math.Sqrt(variance+addedVariance)
			if candidateScore > score && !slices.Contains(usedColumns, c.column) {
				score = candidateScore
				best = c
				bestExcess = addedExcess
				bestVariance = addedVariance
			}
		}
		if best == nil {
			break
		}
		excess += bestExcess
		variance += bestVariance
		usedColumns = append(usedColumns, best.column)
		trigger = append(trigger, DeviatingValue{best.description, s.class, roundLogOdds(bestExcess)})
		for offset, input := range best.inputs {
			linalg.AddScaled(inputExcesses, s.pairExcesses.Row(best.inputOffset+offset), input)
			linalg.AddScaled(inputVariances, s.pairVariances.Row(best.inputOffset+offset), input*input)
		}
	}
	return score, trigger
}

// listDeviations converts the distances and the clusters to multiples of their medians, and keeps the larger.
func (f *deviationFinder) listDeviations() [][]Deviation {
	distances, clusterLogOdds := make([][]float64, len(f.deviations)), make([][]float64, len(f.deviations))
	for publisher, votes := range f.input.votes {
		for index, vote := range votes {
			distances[publisher] = append(distances[publisher], f.deviations[publisher][index].Score)
			clusterLogOdds[publisher] = append(clusterLogOdds[publisher], vote.cluster.LogOdds)
		}
	}
	typicalDistance := max(robust.ComputeMedianOfMedians(distances), minTypicalDistance)
	typicalLogOdds := max(robust.ComputeMedianOfMedians(clusterLogOdds), minTypicalClusterLogOdds)
	for publisher, votes := range f.input.votes {
		for index, vote := range votes {
			deviation := &f.deviations[publisher][index]
			deviation.Score /= typicalDistance
			if vote.cluster.LogOdds/typicalLogOdds > deviation.Score {
				deviation.Score = vote.cluster.LogOdds / typicalLogOdds
				deviation.Values = vote.cluster.Values
			}
			deviation.IsOutlier = deviation.Score > outlierScore
		}
	}
	return f.deviations
}
