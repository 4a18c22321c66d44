package table

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
)

const (
	// A generator's weight is its squared epsilon, times its ratio of signal to noise to the power weightExponent.
	weightExponent = 4
	// minSignalRatio gives equal weights to generators that all lack signal.
	minSignalRatio = 1e-3
	// extraUnexplainedShare gives similar weights to generators that all know their effects. Their residuals are mostly
	// chance or drift, which weightExponent would magnify beyond any discount.
	extraUnexplainedShare = 0.1
	// maxWeighedClassCount bounds the classes, the most common first, whose effects are compared.
	maxWeighedClassCount = 4
)

// agreement accumulates the products of a generator's coefficients and the consensus.
type agreement struct{ product, ownSquare, consensusSquare float64 }

// weighByEpsilon divides each publisher's one vote among its generators by their squared epsilon.
func weighByEpsilon(votes [][]*Vote) [][]float64 {
	weights := make([][]float64, len(votes))
	for publisher, generators := range votes {
		for _, vote := range generators {
			weights[publisher] = append(weights[publisher], math.Pow(cmp.Or(vote.epsilon, 1), 2))
		}
		floats.Scale(1/floats.Sum(weights[publisher]), weights[publisher])
	}
	return weights
}

// weighGenerators divides each publisher's one vote among its generators by what they know. Epsilon
// alone does not tell that, since a generator of few patients has it in full. So it also measures how
// well each one's effects correlate with a preliminary consensus, in which all have equal weights.
func weighGenerators(tableSchema *schema.Schema, votes [][]*Vote, colluderCount int) [][]float64 {
	weights := make([][]float64, len(votes))
	agreements := make([][]agreement, len(votes))
	for publisher, generators := range votes {
		weights[publisher] = slices.Repeat([]float64{1 / float64(len(generators))}, len(generators))
		agreements[publisher] = make([]agreement, len(generators))
	}
	if !slices.ContainsFunc(votes, func(generators []*Vote) bool { return len(generators) > 1 }) {
		return weights
	}
	p := newFitInput(tableSchema, votes, weights, colluderCount)
	for _, class := range p.classes[:min(len(p.classes), maxWeighedClassCount)] {
		converted := p.convertVotes(class)
		consensus := p.combineClass(class, converted)
		for publisher, generators := range converted {
			for generator, values := range generators {
				agreements[publisher][generator].addCells(values[:p.basis.CellCount], consensus)
			}
		}
	}
	for publisher := range weights {
		for generator, a := range agreements[publisher] {
			epsilon := cmp.Or(votes[publisher][generator].epsilon, 1)
			signalRatio := a.computeSignalRatio() + minSignalRatio
			weights[publisher][generator] = epsilon * epsilon * math.Pow(signalRatio, weightExponent)
		}
		floats.Scale(1/floats.Sum(weights[publisher]), weights[publisher])
	}
	return weights
}

// addCells scales each cell by the typical size of its votes. Every generator knows the few strong
// effects, so the many weak ones must count as much.
func (a *agreement) addCells(cells []float64, consensus classConsensus) {
	for cell, value := range cells {
		common := consensus.values[cell]
		spread := max(consensus.spreads[cell], minCellSpread)
		precision := 1 / (common*common + spread*spread)
		a.product += precision * value * common
		a.ownSquare += precision * value * value
		a.consensusSquare += precision * common * common
	}
}

// computeSignalRatio returns about r²/(1-r²) for a positive correlation r, which no rescaling changes.
func (a *agreement) computeSignalRatio() float64 {
	if a.product <= 0 {
		return 0
	}
	explained := a.product * a.product / (a.ownSquare * a.consensusSquare)
	return explained / (1 - explained + extraUnexplainedShare)
}
