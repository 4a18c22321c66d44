package network

import (
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
)

const (
	// scalingPassCount is the number of passes of iterative proportional fitting.
	scalingPassCount = 6
	minProbability   = 1e-30
)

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

// normalizeStates also keeps every probability positive, so that ratios and logarithms are defined.
func (c conditional) normalizeStates() {
	for probabilities := range slices.Chunk(c.probabilities, c.binCount) {
		sum := minProbability
		for _, probability := range probabilities {
			sum += probability
		}
		scale := 1 / sum
		for bin, probability := range probabilities {
			probabilities[bin] = probability*scale + minProbability
		}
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

// computeJoint returns the share of the rows in each bin of each state.
func (c conditional) computeJoint() []float64 { return c.sumStates(c.shares, len(c.shares)) }

// swapRoles returns the distribution of the states given the bin.
func (c conditional) swapRoles() conditional {
	swapped := conditional{len(c.shares), make([]float64, len(c.probabilities)), c.computeMarginal()}
	for cell, share := range c.computeJoint() {
		swapped.getState(cell % c.binCount)[cell/c.binCount] = share
	}
	swapped.normalizeStates()
	return swapped
}

// mergeBins returns the distribution of groups of bins. A negative group conditions on the bin's absence.
func (c conditional) mergeBins(groupOfBin []int) conditional {
	groupCount := slices.Max(groupOfBin) + 1
	merged := conditional{groupCount, make([]float64, len(c.shares)*groupCount), slices.Clone(c.shares)}
	for state := range c.shares {
		for bin, probability := range c.getState(state) {
			if groupOfBin[bin] >= 0 {
				merged.getState(state)[groupOfBin[bin]] += probability
			}
		}
		merged.shares[state] *= floats.Sum(merged.getState(state))
	}
	merged.normalizeStates()
	normalizeShares(merged.shares)
	return merged
}

// splitStates copies each state equally often, and gives the copies the given shares.
func (c conditional) splitStates(shares []float64) conditional {
	split := conditional{c.binCount, make([]float64, 0, len(shares)*c.binCount), shares}
	for state := range c.shares {
		for range len(shares) / len(c.shares) {
			split.probabilities = append(split.probabilities, c.getState(state)...)
		}
	}
	return split
}

// fitCells takes the result of base.splitStates by the bins of a parent, and moves its joint
// distribution with that parent toward joint. It keeps the distribution in each state of base, so
// that correlated parents share an effect.
func (c conditional) fitCells(base conditional, joint []float64, smoothing float64) {
	parentBinCount := len(c.shares) / len(base.shares)
	for range scalingPassCount {
		c.scaleOdds(computeRatios(joint, c.sumStates(c.shares, parentBinCount), smoothing))
		for state := range base.shares {
			probabilities := c.probabilities[state*len(joint):][:len(joint)]
			parts := conditional{c.binCount, probabilities, c.shares[state*parentBinCount:][:parentBinCount]}
			parts.fitMarginal(base.getState(state), 1)
		}
	}
}

// measureGain returns the mutual information, in nats, that the result of base.splitStates adds to base.
func (c conditional) measureGain(base conditional) (information float64) {
	parentBinCount := len(c.shares) / len(base.shares)
	for state, share := range c.shares {
		information += share * stat.KullbackLeibler(c.getState(state), base.getState(state/parentBinCount))
	}
	return information
}
