package table

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
)

// labelFit combines the votes into the view's label model. Everything that the model's effects depend
// on is a function of one publisher's rows, or a consensus with an interval that sensitivity includes.
// So there are no knots and no reference class, and every class gets a logit.
type labelFit struct {
	schema        *schema.Schema
	colluderCount int
	votes         [][]*Vote
	// weights depend on other publishers, so the intervals allow for any weights among a publisher's votes.
	weights [][]float64
	// shares is the consensus, which affects only those weights.
	shares [][]float64
	// ownShares[publisher][column][code] mixes the publisher's votes by their epsilon alone.
	ownShares   [][][]float64
	shareRanges []shareRange
	// inputs[column] is the result of combineInputs, and basis has all of them.
	inputs [][]pairInput
	basis  *labelmodel.Basis
	// holders[column][code] is the result of findCodeHolders.
	holders [][][]holderGroup
	// mostCommonClass affects the sensitivity only.
	mostCommonClass int
	stratum         labelStratum
	// uninformedMembers is the result of listUninformedMembers.
	uninformedMembers [][]int
}

func newLabelFit(p *fitInput, stratum labelStratum) *labelFit {
	columnCount := len(p.schema.Columns)
	f := &labelFit{
		schema: p.schema, colluderCount: p.colluderCount, votes: p.votes, weights: p.weights, shares: p.shares,
		shareRanges: make([]shareRange, columnCount), inputs: make([][]pairInput, columnCount),
		holders: make([][][]holderGroup, columnCount), mostCommonClass: p.referenceClass, stratum: stratum,
	}
	for publisher, weights := range weighByEpsilon(p.votes) {
		f.ownShares = append(f.ownShares, mixShares(p.votes[publisher], weights))
	}
	parallel.RunTasks(columnCount, func(column int) {
		f.shareRanges[column] = newShareRange(f.votes, f.ownShares, column, f.colluderCount, f.stratum.members)
		f.holders[column] = findCodeHolders(f.schema, f.votes, f.ownShares, column, f.colluderCount)
		if f.schema.ClassCount() <= maxPairClassCount {
			f.inputs[column] = f.combineInputs(column)
		}
	})
	f.basis = f.buildBasis(f.inputs, getEstimateValue)
	f.uninformedMembers = f.listUninformedMembers()
	return f
}

func getEstimateValue(e estimate) float64 { return e.value }

// combineLogits returns the label model without its intercepts, and how far colluders can move it.
func (f *labelFit) combineLogits() (*labelmodel.Model, *sensitivity) {
	converters := mapVotes(f.votes, func(vote *Vote) *voteConverter { return newVoteConverter(f, vote) })
	// Of two classes, class 0 has the logit zero.
	logits := make([][]estimate, f.schema.ClassCount())
	logits[0] = make([]estimate, f.basis.CellCount+f.basis.PairCount)
	firstClass := f.basis.ClassCount - f.basis.LogitCount
	for index := range f.basis.LogitCount {
		logits[firstClass+index] = f.combineLogit(converters, index)
	}
	return f.compileModel(logits[firstClass:]), f.buildSensitivity(logits)
}

// combineLogit returns the cells and then the pairs of element logitIndex of labelmodel.Model.Logits.
func (f *labelFit) combineLogit(converters map[*Vote]*voteConverter, logitIndex int) []estimate {
	converted := make([][][]float32, len(f.votes))
	votes := make([][]float32, len(f.votes))
	parallel.RunTasks(len(votes), func(publisher int) {
		for _, vote := range f.votes[publisher] {
			converted[publisher] = append(converted[publisher], converters[vote].convertLogit(logitIndex))
		}
	})
	addends := adjustEarlierVotes(f.votes, f.weights, f.colluderCount, converted,
		func(vote *Vote) []float32 { return converters[vote].convertLogit(logitIndex) },
		func(vote, reduced *Vote, differences []float32) []float32 {
			radii := converters[vote].computeRadii(differences, make([]float32, f.basis.CellCount))
			for index, radius := range converters[reduced].classMeanRadii {
				radii[index] += radius
			}
			return radii
		})
	abstentions := listAbstentions(f.votes, f.basis, f.basis.ClassCount-f.basis.LogitCount+logitIndex)
	weights := f.discountLogit(converted)
	parallel.RunTasks(len(votes), func(publisher int) {
		votes[publisher] = mixVectors(converted[publisher], weights[publisher])
	})
	classHolders := f.holders[f.schema.LabelIndex()][logitIndex]
	if f.basis.LogitCount == 1 {
		classHolders = slices.Concat(f.holders[f.schema.LabelIndex()]...)
	}
	noise := f.measureMemberNoise(votes, abstentions)
	estimates := f.estimateCoefficients(votes, abstentions, classHolders, noise)

	// Every estimate is monotonic in the votes, so the extreme votes give the extreme estimates.
	consensusCells := make([]float32, f.basis.CellCount)
	for cell := range consensusCells {
		consensusCells[cell] = float32(estimates[cell].value)
	}
	f.centerCells(consensusCells)
	lowVotes := make([][]float32, len(votes))
	highVotes := make([][]float32, len(votes))
	parallel.RunTasks(len(votes), func(publisher int) {
		low, high := slices.Clone(votes[publisher]), slices.Clone(votes[publisher])
		for generator, values := range converted[publisher] {
			for index, radius := range converters[f.votes[publisher][generator]].computeRadii(values, consensusCells) {
				low[index] = min(low[index], values[index]-radius)
				high[index] = max(high[index], values[index]+radius)
			}
		}
		for index, addend := range addends[publisher] {
			low[index] += float32(addend.low - addend.value)
			high[index] += float32(addend.high - addend.value)
		}
		lowVotes[publisher], highVotes[publisher] = low, high
	})
	lows := f.estimateCoefficients(lowVotes, abstentions, classHolders, noise)
	for index, e := range f.estimateCoefficients(highVotes, abstentions, classHolders, noise) {
		estimates[index].low = lows[index].low
		estimates[index].high = e.high
	}
	f.applyInputSelection(estimates[f.basis.CellCount:])
	return estimates
}

// estimateCoefficients takes votes[publisher][coefficient], and the result of listAbstentions.
func (f *labelFit) estimateCoefficients(
	votes [][]float32,
	abstentions [][]bool,
	classHolders []holderGroup,
	noise memberNoise,
) []estimate {
	cellHolders := slices.Concat(slices.Delete(slices.Clone(f.holders), f.basis.LabelIndex, f.basis.LabelIndex+1)...)
	estimates := make([]estimate, len(votes[0]))
	parallel.RunTasks((len(estimates)+coefficientChunkSize-1)/coefficientChunkSize, func(chunk int) {
		values := make([]float64, len(votes))
		buffer := make([]float64, len(votes))
		for index := chunk * coefficientChunkSize; index < min((chunk+1)*coefficientChunkSize, len(estimates)); index++ {
			readCoefficient(values, votes, abstentions, index)
			copy(buffer, values)
			sorted := sortVotes(buffer)
			e, uninformed := &estimates[index], f.uninformedMembers[index]
			if index < f.basis.CellCount {
				*e = f.stratum.adjustCoefficient(
					estimateCell(sorted, f.colluderCount),
					values,
					uninformed,
					noise,
					index,
				)
				for _, group := range cellHolders[index] {
					*e = group.adjustEstimate(*e, values)
				}
			} else {
				*e = f.stratum.adjustCoefficient(
					estimatePair(sorted, f.colluderCount),
					values,
					uninformed,
					noise,
					index,
				)
			}
			for _, group := range classHolders {
				*e = group.adjustEstimate(*e, values)
			}
		}
	})
	return estimates
}

// readCoefficient sets values[publisher] to the vote on coefficient index, or to NaN for an abstention.
func readCoefficient(values []float64, votes [][]float32, abstentions [][]bool, index int) {
	for publisher := range values {
		values[publisher] = float64(votes[publisher][index])
		if abstentions[publisher] != nil && abstentions[publisher][index] {
			values[publisher] = math.NaN()
		}
	}
}

// applyInputSelection zeroes the weights of unused inputs, and adds zero to the intervals of uncertain ones.
func (f *labelFit) applyInputSelection(pairs []estimate) {
	inputs := slices.Concat(f.inputs...)
	for first, second := range f.basis.IteratePairs() {
		if !inputs[first].isUsed || !inputs[second].isUsed {
			pairs[0].value = 0
		}
		if !inputs[first].isCertain || !inputs[second].isCertain {
			pairs[0].low = min(pairs[0].low, 0)
			pairs[0].high = max(pairs[0].high, 0)
		}
		pairs = pairs[1:]
	}
}

// compileModel leaves out the unused inputs.
func (f *labelFit) compileModel(logits [][]estimate) *labelmodel.Model {
	inputs := slices.Concat(f.inputs...)
	coefficients := make([]labelmodel.Coefficients, len(logits))
	for index, estimates := range logits {
		c := &coefficients[index]
		for _, e := range estimates[:f.basis.CellCount] {
			c.Cells = append(c.Cells, e.value)
		}
		pairs := estimates[f.basis.CellCount:]
		for first, second := range f.basis.IteratePairs() {
			if inputs[first].isUsed && inputs[second].isUsed {
				c.Pairs = append(c.Pairs, pairs[0].value)
			}
			pairs = pairs[1:]
		}
	}
	usedInputs := make([][]pairInput, len(f.inputs))
	for column, all := range f.inputs {
		usedInputs[column] = slices.DeleteFunc(slices.Clone(all), func(input pairInput) bool { return !input.isUsed })
	}
	model := f.buildBasis(usedInputs, getEstimateValue).Compile(coefficients)
	model.CoarsenPairs()
	return model
}

// buildSensitivity takes the estimates of each class.
func (f *labelFit) buildSensitivity(logits [][]estimate) *sensitivity {
	s := &sensitivity{
		basis:         f.basis,
		magnitudes:    f.buildBasis(f.inputs, func(e estimate) float64 { return math.Abs(e.value) }),
		maxMagnitudes: f.buildBasis(f.inputs, func(e estimate) float64 { return math.Abs(e.value) + e.getRadius() }),
	}
	for class, estimates := range logits {
		if class == f.mostCommonClass {
			continue
		}
		var c contrast
		for index, e := range estimates {
			common := logits[f.mostCommonClass][index]
			difference := estimate{e.value - common.value, e.low - common.high, e.high - common.low}
			if index < f.basis.CellCount {
				c.radii.Cells = append(c.radii.Cells, difference.getRadius())
			} else {
				c.radii.Pairs = append(c.radii.Pairs, difference.getRadius())
				c.maxPairs = append(c.maxPairs, max(difference.high, -difference.low))
			}
		}
		s.contrasts = append(s.contrasts, c)
	}
	return s
}

// centerCells gives the levels of each column the mean zero, which makes different votes comparable.
func (f *labelFit) centerCells(values []float32) {
	for index, column := range f.basis.Columns {
		if column.CellCount > 0 {
			f.shareRanges[index].centerValues(values[column.CellOffset:][:column.CellCount])
		}
	}
}
