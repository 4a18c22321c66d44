package network

import (
	"gonum.org/v1/gonum/stat"
)

const (
	// A node has up to maxParentCount parents besides its score. Each must add minParentInformation,
	// in nats, or minResidualInformation to the scores, whose states it makes coarser.
	maxParentCount         = 12
	minParentInformation   = 0.0002
	minResidualInformation = 0.01
	// minTableAdvantage is the information by which one parent's table must exceed the scores to replace them.
	minTableAdvantage = 0.3
	maxStateCount     = 48
	// minFitParticleCount is the least number of rows on which a node's parents can be fitted.
	minFitParticleCount = 200
)

// node is the distribution of groups of a column's coarse bins, given a state that summarizes earlier
// columns. A state machine reads one parent at a time, so no table grows with their number.
type node struct {
	*builder
	candidates []int
	particles  particles
	// marginal is the distribution of the node's bins, and targets[i] that given candidates[i].
	marginal []float64
	targets  []conditional

	// stateVariables holds the variable of the state, or nothing if there is only one state.
	stateVariables []int
	// states holds the state of each particle.
	states       []byte
	distribution conditional
	// responses holds the function of the bin that each score predicts.
	responses [][]float64
}

// newNode returns a node without parents. groupOfBin is the argument of conditional.mergeBins.
func (b *builder) newNode(f family, groupOfBin []int, rows particles) *node {
	n := &node{builder: b, particles: rows, states: make([]byte, len(rows.firstFine))}
	n.distribution = newMarginal(b.columns[f.child].coarse.shares).mergeBins(groupOfBin)
	n.marginal = n.distribution.computeMarginal()
	if len(n.states) >= minFitParticleCount && countCommonBins(n.marginal) > 1 {
		n.candidates = f.candidates
	}
	for index, candidate := range n.candidates {
		target := b.pairs[f.child][candidate].mergeBins(groupOfBin)
		// The particles' sampling noise is in the parent's shares, so it must not count as an association.
		target.shares = countShares(rows.coarse[index], len(target.shares))
		target.fitMarginal(n.marginal, 1)
		n.targets = append(n.targets, target)
	}
	return n
}

// countShares returns the positive share of each of valueCount values.
func countShares[Value byte | uint16](values []Value, valueCount int) []float64 {
	counts := make([]uint32, valueCount)
	for _, value := range values {
		counts[value]++
	}
	shares := make([]float64, valueCount)
	for value, count := range counts {
		shares[value] = float64(count)
	}
	return normalizeShares(shares)
}

// tryFineBins replaces the state by the first candidate's fine bin, if that tells more. A table
// keeps a relation that is exact or not monotonic, and a score does not.
func (n *node) tryFineBins(distribution conditional) {
	if len(n.candidates) == 0 {
		return
	}
	distribution.shares = countShares(n.particles.firstFine, len(distribution.shares))
	margin := minParentInformation
	if len(n.responses) > 0 {
		margin = minTableAdvantage
	}
	if n.measureInformation(distribution) < n.distribution.measureGain(newMarginal(n.marginal))+margin {
		return
	}
	n.network = n.network[:len(n.network)-len(n.responses)]
	n.responses = nil
	n.stateVariables = []int{n.outputs[n.candidates[0]] + fineVariable}
	n.states = n.particles.firstFine
	n.distribution = distribution
}

// splitByParent returns the distribution with each state divided by the bins of one candidate, and
// each particle's state in it.
func (n *node) splitByParent(candidate int) (split conditional, contexts []uint16) {
	return n.splitByValues(n.particles.coarse[candidate], len(n.targets[candidate].shares))
}

func (n *node) splitByValues(values []byte, valueCount int) (split conditional, contexts []uint16) {
	contexts = make([]uint16, len(n.states))
	for row, value := range values {
		contexts[row] = uint16(n.states[row])*uint16(valueCount) + uint16(value)
	}
	return n.distribution.splitStates(countShares(contexts, len(n.distribution.shares)*valueCount)), contexts
}

// addParents multiplies the odds by a table of factors for each candidate whose association the
// state does not yet reproduce.
func (n *node) addParents() {
	minInformation := minParentInformation
	if len(n.responses) > 0 {
		minInformation = minResidualInformation
	}
	parentCount := 0
	for candidate, target := range n.targets {
		split, contexts := n.splitByParent(candidate)
		if !n.fitParent(split, target, minInformation) {
			continue
		}
		var transition []byte
		n.distribution, transition = split.mergeStates(maxStateCount)
		for row, context := range contexts {
			n.states[row] = transition[context]
		}
		parents := append(n.stateVariables, n.outputs[n.candidates[candidate]]+coarseVariable)
		n.stateVariables = []int{n.appendVariable(buildTransition(parents, transition))}
		parentCount++
		if parentCount == maxParentCount {
			return
		}
	}
}

// fitParent fits split to target, and reports whether that adds minInformation.
func (n *node) fitParent(split, target conditional, minInformation float64) bool {
	threshold := minInformation + n.estimateNoise(len(target.shares), target.binCount)
	joint := target.computeJoint()
	// The mismatch of the pair alone is a cheap estimate of the gain, and rarely less than half of it.
	mismatch := stat.KullbackLeibler(joint, split.sumStates(split.shares, len(target.shares)))
	if mismatch < threshold/2 {
		return false
	}
	split.fitCells(n.distribution, joint, n.getSmoothing())
	return split.measureGain(n.distribution) > threshold
}

// fitDistribution completes the node. It returns the distribution in each context of stateVariables,
// rescaled so that the particles have the consensus marginal.
func (n *node) fitDistribution() []float64 {
	n.addParents()
	n.distribution.fitMarginal(n.marginal, scalingPassCount)
	return n.distribution.probabilities
}
