package network

import (
	"slices"

	"cirrus.example/cirrus/internal/generator/table/sampler"
)

// A column's variables are its states, if it has several parents, and then these three. Each
// constant is an index relative to the last.
const (
	coarseVariable = iota - 2 // the coarse bin, given the last state
	fineVariable              // the fine bin, given the coarse bin and the first parent's fine bin
	_                         // the code, given the fine bin
)

// fitNetwork returns the distribution of the rows, and the variable that holds each column.
func (p *pool) fitNetwork() (network sampler.Network, outputs []int) {
	n, outputs := newNetworkFit(p), make([]int, len(p.columns))
	for _, f := range n.fitFamilies() {
		network = n.appendColumn(network, f, outputs)
		outputs[f.child] = len(network) - 1
	}
	return network, outputs
}

// appendColumn appends the variables of f.child. outputs locates those of its parents.
func (n *networkFit) appendColumn(network sampler.Network, f family, outputs []int) sampler.Network {
	var firstState, lastState []int
	if len(f.parents) > 0 {
		firstState = []int{outputs[f.parents[0]] + fineVariable}
		lastState = firstState
		for index, transition := range f.transitions {
			network = append(network, buildTransition([]int{lastState[0], outputs[f.parents[index+1]] + coarseVariable}, transition))
			lastState = []int{len(network) - 1}
		}
		// Rendered rows reach the states in other proportions than published rows do.
		f.coarse.shares = sampleShares(network, lastState[0])
		f.coarse.fitMarginal(n.coarse[f.child].shares, scalingPassCount)
	}
	column, codeCount := &n.columns[f.child], n.schema.Columns[f.child].LevelCount()+1
	return append(network,
		buildVariable(lastState, make([]byte, column.coarse.Count), f.coarse.probabilities),
		buildVariable(append(firstState, len(network)), column.mapFineBins(), f.fine.probabilities),
		buildVariable([]int{len(network) + 1}, column.fine.OfCode[:codeCount], column.shares[:codeCount]))
}

// sampleShares estimates the distribution of one variable.
func sampleShares(network sampler.Network, variable int) []float64 {
	const rowCount = 20_000
	values, shares := make([]byte, rowCount), make([]float64, network[variable].ValueCount)
	network.Sample([32]byte{}, []int{variable}, [][]byte{values})
	for _, value := range values {
		shares[value] += 1.0 / rowCount
	}
	return shares
}

// buildTransition returns a variable whose value is transition[context].
func buildTransition(parents []int, transition []byte) sampler.Variable {
	variable := sampler.Variable{Parents: parents, ValueCount: int(slices.Max(transition)) + 1, Width: 1}
	for value := range slices.Chunk(transition, 1) {
		variable.AppendContext(value, []float64{1})
	}
	return variable
}

// coarsenBins sums a distribution of the column's fine bins into its coarse bins.
func (c *binnedColumn) coarsenBins(fine conditional) conditional {
	coarse, coarseOfFine := conditional{c.coarse.Count, make([]float64, len(fine.shares)*c.coarse.Count), fine.shares}, c.mapFineBins()
	for state := range fine.shares {
		for bin, probability := range fine.getState(state) {
			coarse.getState(state)[coarseOfFine[bin]] += probability
		}
	}
	return coarse
}

// mapFineBins returns the coarse bin of each fine bin.
func (c *binnedColumn) mapFineBins() []byte {
	coarseOfFine := make([]byte, c.fine.Count)
	for code, bin := range c.fine.OfCode {
		coarseOfFine[bin] = c.coarse.OfCode[code]
	}
	return coarseOfFine
}

// buildVariable returns a variable that draws a value within the group that its last parent names,
// or within the only group. weights holds len(groupOfValue) entries for each context of the other parents.
func buildVariable(parents []int, groupOfValue []byte, weights []float64) sampler.Variable {
	variable := sampler.Variable{Parents: parents, ValueCount: len(groupOfValue)}
	groups := make([][]byte, int(slices.Max(groupOfValue))+1)
	for value, group := range groupOfValue {
		groups[group] = append(groups[group], byte(value))
		variable.Width = max(variable.Width, len(groups[group]))
	}
	for context := range slices.Chunk(weights, len(groupOfValue)) {
		for _, values := range groups {
			groupWeights := make([]float64, len(values))
			for index, value := range values {
				groupWeights[index] = context[value]
			}
			variable.AppendContext(values, groupWeights)
		}
	}
	return variable
}
