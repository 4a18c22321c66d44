package table

import (
	"cmp"
	"slices"
	"sort"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/robust"
)

const (
	// minChainShare is the share below which a value gets no weights of its own.
	minChainShare = 1e-4
	// chainPriorPrecision is that of each weight of a vote. It is low, because shrinkage does not average out.
	chainPriorPrecision = 4
	// extremeVote stands for a vote that is beyond all honest ones.
	extremeVote = 1e6
)

// listChainColumns returns the columns that the view's chain draws, in order. Label models draw the others.
func listChainColumns(tableSchema *schema.Schema) []int {
	labels := tableSchema.ListCategoryOutcomes()
	return slices.DeleteFunc(
		chain.OrderColumns(tableSchema),
		func(column int) bool { return slices.Contains(labels, column) },
	)
}

func newChainLayout(tableSchema *schema.Schema, shares [][]float64) *chain.Layout {
	return chain.NewLayout(tableSchema, listChainColumns(tableSchema), shares, minChainShare)
}

// chainFit combines the votes' chains in the layout of the consensus shares.
type chainFit struct {
	input  *fitInput
	layout *chain.Layout
	// converters gives each vote's weights in layout.
	converters map[*Vote]*chain.Converter
	isMember   []bool
	// If colluderCount typical publishers sent any other votes, each of weights would stay between lows and highs.
	weights, lows, highs linalg.Matrix
	// spreads holds the standard deviation of each weight's votes.
	spreads    linalg.Matrix
	deviations *columnDeviations
}

func newChainFit(p *fitInput) *chainFit {
	layout := newChainLayout(p.schema, p.shares)
	f := &chainFit{
		input:    p,
		layout:   layout,
		isMember: make([]bool, len(p.votes)),
		weights:  layout.NewWeights(),
		lows:     layout.NewWeights(),
		highs:    layout.NewWeights(),
		spreads:  layout.NewWeights(),
	}
	f.converters = mapVotes(p.votes, func(vote *Vote) *chain.Converter {
		return chain.NewConverter(newChainLayout(p.schema, vote.shares), layout, vote.chainWeights)
	})
	for _, publisher := range p.members {
		f.isMember[publisher] = true
	}
	f.deviations = newColumnDeviations(f)
	parallel.RunTasks(len(layout.Columns), f.combineColumn)
	return f
}

// weightVote is one publisher's vote on a weight. A publisher that does not hold the weight's feature or
// node votes for no effect. Only the members of a stratum hold its weights.
type weightVote struct {
	value  float64
	isHeld bool
}

// sortWeightVotes has a faster path for the usual weight, which all publishers hold.
func sortWeightVotes(votes []weightVote) {
	values := make([]float64, len(votes))
	for index, vote := range votes {
		if !vote.isHeld {
			slices.SortFunc(votes, func(a, b weightVote) int { return cmp.Compare(a.value, b.value) })
			return
		}
		values[index] = vote.value
	}
	robust.SortValues(values)
	for index, value := range values {
		votes[index].value = value
	}
}

// combineColumn sets the weights of the nodes of layout.Columns[index].
func (f *chainFit) combineColumn(index int) {
	column := &f.layout.Columns[index]
	converted := f.convertColumn(index)
	weights := f.discountColumn(index, converted)
	votes := make([]weightVote, 0, len(converted))
	for feature := range column.FeatureOffset {
		for offset := range column.NodeCount {
			node := column.NodeOffset + offset
			if !f.layout.IsRead(feature, node) {
				continue
			}
			votes = votes[:0]
			for publisher, generators := range f.input.votes {
				if !f.isAbstaining(generators[0], feature) &&
					!f.isAbstaining(generators[0], f.layout.Nodes[node].Feature) {
					votes = append(
						votes,
						f.mixGenerators(publisher, converted[publisher], weights[publisher], feature, node),
					)
				}
			}
			sortWeightVotes(votes)
			rule := weightRule{colluderCount: f.input.colluderCount, isShrunk: feature > 0}
			e, spread := rule.estimateWeight(votes)
			f.weights.Row(feature)[node] = float32(e.value)
			f.lows.Row(feature)[node] = float32(e.low)
			f.highs.Row(feature)[node] = float32(e.high)
			f.spreads.Row(feature)[node] = float32(spread)
		}
	}
	f.deviations.searchColumn(index, converted)
}

// convertColumn returns [publisher][generator], the weights of the nodes of layout.Columns[index].
func (f *chainFit) convertColumn(index int) [][]linalg.Matrix {
	p := f.input
	converted, values := make([][]linalg.Matrix, len(p.votes)), make([][][]float32, len(p.votes))
	for publisher, generators := range p.votes {
		for _, vote := range generators {
			weights := f.converters[vote].ConvertColumn(index)
			converted[publisher] = append(converted[publisher], weights)
			values[publisher] = append(values[publisher], weights.Data)
		}
	}
	adjustEarlierVotes(p.votes, p.weights, p.colluderCount, values,
		func(vote *Vote) []float32 { return f.converters[vote].ConvertColumn(index).Data }, nil)
	return converted
}

// isAbstaining reports whether the vote's revision lacks the column or the value that feature measures.
func (f *chainFit) isAbstaining(vote *Vote, feature int) bool {
	if vote.heldCodeCounts == nil || feature == 0 {
		return false
	}
	position := sort.Search(
		len(f.layout.Columns),
		func(i int) bool { return f.layout.Columns[i].FeatureOffset > feature },
	)
	column := f.layout.Columns[position-1].Index
	return !vote.holdsCode(column, 0) || (!vote.holdsColumn(column) && !f.converters[vote].IsHeld[feature])
}

// mixGenerators averages those of a publisher's generators that hold the weight.
func (f *chainFit) mixGenerators(
	publisher int,
	converted []linalg.Matrix,
	weights []float64,
	feature, node int,
) weightVote {
	description := f.layout.Nodes[node]
	offset := node - f.layout.Columns[description.Column].NodeOffset
	var sum, heldSum, heldWeight float64
	for generator, vote := range f.input.votes[publisher] {
		converter, weight := f.converters[vote], weights[generator]
		value := weight * float64(converted[generator].Row(feature)[offset])
		sum += value
		if converter.IsHeld[feature] && converter.IsHeld[description.Feature] {
			heldSum += value
			heldWeight += weight
		}
	}
	if heldWeight == 0 || !f.isMember[publisher] {
		return weightVote{value: sum}
	}
	return weightVote{heldSum / heldWeight, true}
}

// weightRule combines the votes on one weight.
type weightRule struct {
	colluderCount int
	isShrunk      bool
}

// estimateWeight takes sorted votes. The interval holds the results of replacing colluderCount evenly spaced
// votes by the lowest and the highest possible.
func (r weightRule) estimateWeight(sorted []weightVote) (e estimate, spread float64) {
	honest := make([]weightVote, 0, len(sorted))
	for rank, vote := range sorted {
		findSlot := func(rank int) int { return (rank*r.colluderCount + len(sorted)/2) / len(sorted) }
		if findSlot(rank+1) == findSlot(rank) {
			honest = append(honest, vote)
		}
	}
	repeatVote := func(value float64) []weightVote { return slices.Repeat([]weightVote{{value, true}}, r.colluderCount) }
	e.value, spread = r.combineVotes(sorted)
	e.low, _ = r.combineVotes(slices.Concat(repeatVote(-extremeVote), honest))
	e.high, _ = r.combineVotes(slices.Concat(honest, repeatVote(extremeVote)))
	return estimate{e.value, min(e.low, e.value), max(e.high, e.value)}, spread
}

// combineVotes takes sorted votes. If some publishers lack the weight's values, and more than colluderCount
// hold them, the result is within the range of the holders' medians without any colluderCount of them.
func (r weightRule) combineVotes(sorted []weightVote) (value, spread float64) {
	all, held := make([]float64, 0, len(sorted)), make([]float64, 0, len(sorted))
	for _, vote := range sorted {
		all = append(all, vote.value)
		if vote.isHeld {
			held = append(held, vote.value)
		}
	}
	value = estimateCell(all, r.colluderCount).value
	if r.isShrunk {
		value = estimatePair(all, r.colluderCount).value
	}
	if len(held) <= r.colluderCount || len(held) >= len(all)-r.colluderCount {
		return value, estimateSpread(all)
	}
	low, high := findMedianRange(held, r.colluderCount)
	if len(held) < 4*r.colluderCount {
		// Colluders could be a quarter of the holders, and so decide their quartiles.
		return clampValue(value, low, high), estimateSpread(all)
	}
	return clampValue(value, low, high), estimateSpread(held)
}
