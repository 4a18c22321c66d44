package table

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/binning"
	"cirrus.example/cirrus/internal/generator/table/sampler"
	"cirrus.example/cirrus/internal/parallel"
)

// Each column is three consecutive variables of the network.
const (
	coarseVariable = iota // the coarse bin, given the first parent's fine bin and the others' coarse bins
	fineVariable          // the fine bin, given the coarse bin and the first parent's fine bin
	codeVariable          // the code, given the fine bin
	variablesPerColumn
)

// fitNetwork returns the distribution of the rows, and the variable that holds each column.
func (p *pool) fitNetwork() (network sampler.Network, outputs []int) {
	n := newNetworkFit(p)
	families := n.chooseFamilies()
	firstVariables := make([]int, len(families))
	network, outputs = make(sampler.Network, variablesPerColumn*len(families)), make([]int, len(families))
	for position, f := range families {
		firstVariables[f.child] = variablesPerColumn * position
	}
	parallel.RunTasks(len(families), func(position int) {
		f := families[position]
		copy(network[firstVariables[f.child]:], n.buildColumn(f, firstVariables))
		outputs[f.child] = firstVariables[f.child] + codeVariable
	})
	return network, outputs
}

// buildColumn returns the variables of f.child. firstVariables locates each column's variables.
func (n *networkFit) buildColumn(f family, firstVariables []int) sampler.Network {
	var parents []int
	for _, parent := range f.parents {
		parents = append(parents, firstVariables[parent]+coarseVariable)
	}
	column, first := &n.columns[f.child], firstVariables[f.child]
	coarse, fine, fineParents := n.estimateCoarseBins(f), n.estimateFineBins(f), []int{first + coarseVariable}
	if len(parents) > 0 {
		parents[0] = firstVariables[f.parents[0]] + fineVariable
		coarse, fineParents = n.refineFirstParent(f, coarse, fine), []int{parents[0], first + coarseVariable}
	}
	codeCount := n.schema.Columns[f.child].LevelCount() + 1
	return sampler.Network{
		coarseVariable: buildVariable(parents, make([]byte, column.coarse.Count), coarse),
		fineVariable:   buildVariable(fineParents, column.mapFineBins(), fine),
		codeVariable:   buildVariable([]int{first + fineVariable}, column.fine.OfCode[:codeCount], column.shares[:codeCount]),
	}
}

// refineFirstParent splits each context of coarse by the first parent's fine bin, in the proportions
// that fine implies. Counting those contexts directly would leave most cells empty at most publishers.
func (n *networkFit) refineFirstParent(f family, coarse, fine []float64) (refined []float64) {
	child, parent := &n.columns[f.child], &n.columns[f.parents[0]]
	binCount, stride := child.coarse.Count, len(coarse)/parent.coarse.Count
	givenCoarse, coarseOfFine := n.estimateCoarseBins(family{f.child, f.parents[:1]}), child.mapFineBins()
	for parentFine, parentCoarse := range parent.mapFineBins() {
		ratios := make([]float64, binCount)
		for childFine, share := range fine[parentFine*child.fine.Count:][:child.fine.Count] {
			if bin := int(coarseOfFine[childFine]); share > 0 {
				ratios[bin] += share / givenCoarse[int(parentCoarse)*binCount+bin]
			}
		}
		for index, share := range coarse[int(parentCoarse)*stride:][:stride] {
			refined = append(refined, share*ratios[index%binCount])
		}
	}
	return refined
}

// mapFineBins returns the coarse bin of each fine bin.
func (c *binnedColumn) mapFineBins() []byte {
	coarseOfFine := make([]byte, c.fine.Count)
	for code, bin := range c.fine.OfCode {
		coarseOfFine[bin] = c.coarse.OfCode[code]
	}
	return coarseOfFine
}

// sumShares returns the share of the rows in each of bins.
func (c *binnedColumn) sumShares(bins *binning.Bins) []float64 {
	shares := make([]float64, bins.Count)
	for code, share := range c.shares {
		shares[bins.OfCode[code]] += share
	}
	return shares
}

// estimateCoarseBins returns the distribution of the child's coarse bin for each context of parents.
func (n *networkFit) estimateCoarseBins(f family) []float64 {
	column := &n.columns[f.child]
	conditional := column.sumShares(&column.coarse)
	for index := range f.parents {
		joint := n.combineFamily(family{f.child, f.parents[:index+1]}, maxSampleRowCount)
		conditional = n.smoothConditional(joint, conditional, column.coarse.Count)
	}
	return conditional
}

// estimateFineBins returns the distribution of the child's fine bin for each fine bin of its
// first parent.
func (n *networkFit) estimateFineBins(f family) []float64 {
	child := &n.columns[f.child].fine
	marginal := n.columns[f.child].sumShares(child)
	if len(f.parents) == 0 {
		return marginal
	}
	parent := &n.columns[f.parents[0]].fine
	joint := n.combineShares(parent.Count*child.Count, func(publisher int, counts []uint32) {
		columns := n.samples[publisher].Columns
		parentCodes := columns[f.parents[0]]
		for row, code := range columns[f.child] {
			counts[int(parent.OfCode[parentCodes[row]])*child.Count+int(child.OfCode[code])]++
		}
	})
	return n.smoothConditional(joint, marginal, child.Count)
}

// smoothConditional normalizes each context of joint in place. Sparse contexts lean on backoff,
// which is the conditional distribution without the last parent.
func (n *networkFit) smoothConditional(joint, backoff []float64, valueCount int) []float64 {
	backoffShare, lastParentCount := backoffRowCount/n.findMedianRowCount(), len(joint)/len(backoff)
	for context := range len(joint) / valueCount {
		shares := joint[context*valueCount:][:valueCount]
		floats.AddScaled(shares, backoffShare, backoff[context/lastParentCount*valueCount:][:valueCount])
		floats.Scale(1/floats.Sum(shares), shares)
	}
	return joint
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
