package network

import (
	"slices"

	"gonum.org/v1/gonum/floats"
)

// scalingPassCount is the number of passes of iterative proportional fitting.
const scalingPassCount = 6

// conditional is the distribution of a column's bins in each of several states.
type conditional struct {
	binCount int
	// probabilities holds binCount entries for each state, and shares the share of the rows in it.
	probabilities, shares []float64
}

// newMarginal returns a conditional with one state.
func newMarginal(shares []float64) conditional { return conditional{len(shares), shares, []float64{1}} }

func (c conditional) getState(state int) []float64 {
	return c.probabilities[state*c.binCount:][:c.binCount]
}

// computeMarginal returns the share of the rows in each bin.
func (c conditional) computeMarginal() []float64 { return c.sumStates(c.shares, 1) }

// sumStates adds up the states' distributions under weights, in groupCount interleaved groups.
func (c conditional) sumStates(weights []float64, groupCount int) []float64 {
	sums := make([]float64, groupCount*c.binCount)
	for group := range groupCount {
		groupSums := sums[group*c.binCount:][:c.binCount]
		for state := group; state < len(weights); state += groupCount {
			weight := weights[state]
			for bin, probability := range c.getState(state) {
				groupSums[bin] += weight * probability
			}
		}
	}
	return sums
}

// scaleOdds multiplies the probabilities by factors, which repeat, and normalizes each state.
func (c conditional) scaleOdds(factors []float64) {
	for probabilities := range slices.Chunk(c.probabilities, len(factors)) {
		floats.Mul(probabilities, factors)
	}
	c.normalizeStates()
}

func (c conditional) normalizeStates() {
	for probabilities := range slices.Chunk(c.probabilities, c.binCount) {
		floats.Scale(1/floats.Sum(probabilities), probabilities)
	}
}

// fitMarginal rescales the bins toward marginal, and keeps every odds ratio.
func (c conditional) fitMarginal(marginal []float64, passCount int) {
	for range passCount {
		c.scaleOdds(computeRatios(marginal, c.computeMarginal(), 1e-40))
	}
}

// computeRatios adds smoothing to both terms of each ratio.
func computeRatios(numerators, denominators []float64, smoothing float64) []float64 {
	ratios := make([]float64, len(numerators))
	for index, numerator := range numerators {
		ratios[index] = (numerator + smoothing) / (denominators[index] + smoothing)
	}
	return ratios
}
