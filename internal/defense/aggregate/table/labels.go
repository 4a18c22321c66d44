package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/base/parallel"
)

// coefficientChunkSize is the number of coefficients in one parallel task.
const coefficientChunkSize = 64

// classConsensus describes the coefficients of one class's logit: the cells, and then the pairs.
type classConsensus struct {
	values []float64
	// spreads holds the standard deviation of the publishers' votes, estimated from their quartiles.
	spreads []float64
}

// countCoefficients returns the length of the vectors of a classConsensus.
func (p *fitInput) countCoefficients() int {
	if p.schema.ClassCount() > maxPairClassCount {
		return p.basis.CellCount
	}
	return p.basis.CellCount + p.basis.PairCount
}

// convertVotes returns each generator's logit of class against referenceClass, in the pool's basis.
func (p *fitInput) convertVotes(class int) [][][]float64 {
	convert := func(vote *Vote) []float64 {
		values := make([]float64, p.countCoefficients())
		p.addLogit(values, vote, class, 1)
		p.addLogit(values, vote, p.referenceClass, -1)
		return values
	}
	converted := make([][][]float64, len(p.votes))
	parallel.RunTasks(len(p.votes), func(publisher int) {
		for _, vote := range p.votes[publisher] {
			converted[publisher] = append(converted[publisher], convert(vote))
		}
	})
	adjustEarlierVotes(p.votes, p.weights, p.colluderCount, converted, convert, nil)
	// An abstention agrees with any consensus, because an effect of zero is no deviation.
	for publisher, flags := range p.listContrastAbstentions(class) {
		for index := range min(len(flags), p.countCoefficients()) {
			for _, values := range converted[publisher] {
				if flags[index] {
					values[index] = 0
				}
			}
		}
	}
	return converted
}

func (p *fitInput) listContrastAbstentions(class int) [][]bool {
	return listAbstentions(p.votes, p.basis, max(class, p.referenceClass))
}

func (p *fitInput) addLogit(values []float64, vote *Vote, class int, factor float64) {
	// Of two classes, class 0 has no logit.
	index := class - (p.basis.ClassCount - p.basis.LogitCount)
	if index < 0 {
		return
	}
	logit := p.converter.ConvertLogit(vote.labels, index)
	sums := p.splitCoefficients(values)
	floats.AddScaled(sums.Cells, factor, logit.Cells)
	if len(logit.Pairs) == len(sums.Pairs) {
		floats.AddScaled(sums.Pairs, factor, logit.Pairs)
	}
}

// combineClass takes the result of convertVotes.
func (p *fitInput) combineClass(class int, converted [][][]float64) classConsensus {
	count := p.countCoefficients()
	consensus := classConsensus{make([]float64, count), make([]float64, count)}
	classHolders := p.findClassHolders(class)
	abstentions := p.listContrastAbstentions(class)
	parallel.RunTasks((count+coefficientChunkSize-1)/coefficientChunkSize, func(chunk int) {
		votes := make([]float64, len(converted))
		for index := chunk * coefficientChunkSize; index < min((chunk+1)*coefficientChunkSize, count); index++ {
			clear(votes)
			for publisher, generators := range converted {
				for generator, values := range generators {
					votes[publisher] += p.weights[publisher][generator] * values[index]
				}
				if abstentions[publisher] != nil && abstentions[publisher][index] {
					votes[publisher] = math.NaN()
				}
			}
			sorted := sortVotes(slices.Clone(votes))
			var result estimate
			if index < p.basis.CellCount {
				result = p.cellHolders[index].adjustEstimate(estimateCell(sorted, p.colluderCount), votes)
			} else {
				result = estimatePair(sorted, p.colluderCount)
			}
			result = classHolders.adjustEstimate(result, votes)
			consensus.values[index] = result.value
			consensus.spreads[index] = estimateSpread(sorted)
		}
	})
	return consensus
}
