package table

import (
	"slices"

	"cirrus.example/cirrus/internal/numeric/sampler"
)

// compileBins returns a network that draws bins from the fitted model, by reversing the
// elimination order, and the variable that holds each column's finest bin.
func (m *model) compileBins() (network sampler.Network, outputs []int) {
	variables := map[axis]int{}
	outputs = make([]int, len(m.domain))
	for index, b := range slices.Backward(m.tree.buckets) {
		variables[b.eliminated] = len(network)
		outputs[b.eliminated.column] = len(network)
		network = append(network, m.domain.compileBucket(b, m.tree.bucketProducts[index], variables))
	}
	return network, outputs
}

// sampleBins draws rowCount rows from the fitted model, and returns each column's finest bins.
func (m *model) sampleBins(seed [32]byte, rowCount int) [][]byte {
	bins := make([][]byte, len(m.domain))
	for column := range bins {
		bins[column] = make([]byte, rowCount)
	}
	network, outputs := m.compileBins()
	network.Sample(seed, outputs, bins)
	return bins
}

// compileBucket returns the distribution of the eliminated axis, given the bucket's separator.
func (d domain) compileBucket(b bucket, p *product, variables map[axis]int) sampler.Variable {
	column := b.eliminated.column
	stage := b.eliminated.stage
	variable := sampler.Variable{ValueCount: d.countBins(b.eliminated)}
	b.separator.setStage(column, 0)
	otherAxes := slices.Collect(b.separator.iterateAxes())
	for _, a := range otherAxes {
		variable.Parents = append(variable.Parents, variables[a])
	}
	if stage > 1 {
		variable.Parents = append(variable.Parents, variables[axis{column, stage - 1}])
	}
	childBins := make([][]byte, d[column].binCounts[stage-1])
	for bin, parentBin := range d[column].mapBins(stage, stage-1) {
		childBins[parentBin] = append(childBins[parentBin], byte(bin))
		variable.Width = max(variable.Width, len(childBins[parentBin]))
	}

	ownAxis := []axis{b.eliminated}
	weights := make([]float64, variable.ValueCount)
	leftOffsets := d.mapCells(ownAxis, &p.left.scope)
	rightOffsets := d.mapCells(ownAxis, &p.right.scope)
	leftStarts := d.mapCells(otherAxes, &p.left.scope)
	rightStarts := d.mapCells(otherAxes, &p.right.scope)
	for context := range leftStarts {
		left := p.left.values[leftStarts[context]:]
		right := p.right.values[rightStarts[context]:]
		for bin := range weights {
			weights[bin] = left[leftOffsets[bin]] * right[rightOffsets[bin]]
		}
		for _, bins := range childBins {
			variable.AppendContext(bins, weights[bins[0]:][:len(bins)])
		}
	}
	return variable
}

// compileCodes returns the distribution of a column's code, given its finest bin. A code depends
// on no other column, so noise cannot tie one exact value to another value or to the label.
func (c *binnedColumn) compileCodes(binVariable int) sampler.Variable {
	variable := sampler.Variable{Parents: []int{binVariable}, ValueCount: len(c.base)}
	starts := c.starts[c.finestStage]
	for bin := range len(starts) - 1 {
		variable.Width = max(variable.Width, starts[bin+1]-starts[bin])
	}
	weights := make([]float64, len(c.order))
	for index, code := range c.order {
		weights[index] = c.base[code]
	}
	for bin := range len(starts) - 1 {
		variable.AppendContext(c.order[starts[bin]:starts[bin+1]], weights[starts[bin]:starts[bin+1]])
	}
	return variable
}
