package network

import (
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/sampler"
)

// Each column is fitted on particles, which are the network's own rows. More of them than the
// publishers have rows would add time and no accuracy.
const (
	minParticleCount = 2000
	maxParticleCount = 40_000
	// taskCount divides a pass over the particles. It is fixed, so the result does not depend on the cores.
	taskCount = 4
)

// The last three variables of a column, relative to its output.
const (
	coarseVariable = iota - 2 // the coarse bin, given the state that summarizes the parents
	fineVariable              // the fine bin, given the coarse bin and the first parent's fine bin
	_                         // the code, given the fine bin
)

// builder appends one column at a time to a network.
type builder struct {
	*fitInput
	pairs   [][]conditional
	network sampler.Network
	// outputs[column] is the variable that holds the codes of a column that has been appended.
	outputs []int
}

func newBuilder(p *fitInput, pairs [][]conditional) *builder {
	return &builder{fitInput: p, pairs: pairs, outputs: make([]int, len(p.columns))}
}

func (b *builder) appendVariable(variable sampler.Variable) int {
	b.network = append(b.network, variable)
	return len(b.network) - 1
}

func (b *builder) appendColumn(f family) {
	column := &b.columns[f.child]
	if column.isNumeric {
		b.appendNumber(f)
	} else {
		b.appendCategory(f)
	}
	var fineParents []int
	if len(f.candidates) > 0 {
		fineParents = []int{b.outputs[f.candidates[0]] + fineVariable}
	}
	fineParents = append(fineParents, len(b.network)-1)
	fine := b.appendVariable(buildVariable(fineParents, column.mapFineBins(), f.fine.probabilities))
	fineOfCode := column.fine.OfCode[:len(column.codeShares)]
	b.outputs[f.child] = b.appendVariable(buildVariable([]int{fine}, fineOfCode, column.codeShares))
}

// appendNumber draws whether the number is missing, and then its coarse bin. The two depend on
// different things, and each is summarized well by one score.
func (b *builder) appendNumber(f family) {
	valueBinCount := b.columns[f.child].coarse.Count - 1
	flagOfBin := make([]int, valueBinCount+1)
	flagOfBin[valueBinCount] = 1
	flag := b.newNode(f, flagOfBin, b.drawParticles(f))
	flag.addScore([]float64{0, 1}, flagScore)
	flagWeights := flag.fitDistribution()
	flagVariable := b.appendVariable(buildVariable(flag.stateVariables, []byte{0, 0}, flagWeights))

	valueOfBin := append(listIndexes(valueBinCount), -1)
	value := b.newNode(f, valueOfBin, flag.selectParticles())
	normalScores := computeNormalScores(value.marginal)
	value.addScore(normalScores, locationScore)
	value.addScore(floats.MulTo(make([]float64, valueBinCount), normalScores, normalScores), spreadScore)
	value.tryFineBins(f.fine.mergeBins(convertBins(b.columns[f.child].mapFineBins())).mergeBins(valueOfBin))
	var weights []float64
	for probabilities := range slices.Chunk(value.fitDistribution(), valueBinCount) {
		weights = append(append(weights, probabilities...), 1)
	}
	groupOfBin := append(make([]byte, valueBinCount), 1)
	b.appendVariable(buildVariable(append(value.stateVariables, flagVariable), groupOfBin, weights))
}

func (b *builder) appendCategory(f family) {
	column := &b.columns[f.child]
	n := b.newNode(f, listIndexes(column.coarse.Count), b.drawParticles(f))
	if countCommonBins(n.marginal) <= 2 {
		indicator := make([]float64, column.coarse.Count)
		indicator[floats.MaxIdx(n.marginal)] = 1
		n.addScore(indicator, flagScore)
	}
	n.tryFineBins(f.fine.mergeBins(convertBins(column.mapFineBins())))
	weights := n.fitDistribution()
	b.appendVariable(buildVariable(n.stateVariables, make([]byte, column.coarse.Count), weights))
}

func countCommonBins(shares []float64) int {
	return floats.Count(func(share float64) bool { return share >= minBinShare/2 }, shares)
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

func convertBins(bins []byte) []int {
	converted := make([]int, len(bins))
	for index, bin := range bins {
		converted[index] = int(bin)
	}
	return converted
}

// particles is rows of the network so far.
type particles struct {
	// coarse holds the bins of each candidate of a family, and firstFine those of the first one.
	coarse    [][]byte
	firstFine []byte
}

func (b *builder) drawParticles(f family) particles {
	if len(f.candidates) == 0 {
		return particles{}
	}
	variables := []int{b.outputs[f.candidates[0]] + fineVariable}
	for _, candidate := range f.candidates {
		variables = append(variables, b.outputs[candidate]+coarseVariable)
	}
	count := min(max(len(b.samples)*int(b.typicalRowCount), minParticleCount), maxParticleCount)
	values := slices.Collect(slices.Chunk(make([]byte, len(variables)*count), count))
	parallel.RunTasks(taskCount, func(task int) {
		part := labelmodel.SliceColumns(values, task*count/taskCount, (task+1)*count/taskCount)
		b.network.Sample([32]byte{byte(task)}, variables, part)
	})
	return particles{coarse: values[1:], firstFine: values[0]}
}

// selectParticles draws the bin of each particle of a completed node, and returns those in bin 0.
func (n *node) selectParticles() particles {
	random := rand.New(rand.NewPCG(uint64(len(n.network)), 0))
	var rows []uint32
	for row, state := range n.states {
		if random.Float64() < n.distribution.getState(int(state))[0] {
			rows = append(rows, uint32(row))
		}
	}
	values := labelmodel.SelectRows(append([][]byte{n.particles.firstFine}, n.particles.coarse...), rows)
	return particles{coarse: values[1:], firstFine: values[0]}
}

// mapFineBins returns the coarse bin of each fine bin.
func (c *binnedColumn) mapFineBins() []byte {
	coarseOfFine := make([]byte, c.fine.Count)
	for code, bin := range c.fine.OfCode {
		coarseOfFine[bin] = c.coarse.OfCode[code]
	}
	return coarseOfFine
}

// buildTransition returns a variable whose value is transition[context].
func buildTransition(parents []int, transition []byte) sampler.Variable {
	variable := sampler.Variable{Parents: parents, ValueCount: int(slices.Max(transition)) + 1, Width: 1}
	for value := range slices.Chunk(transition, 1) {
		variable.AppendContext(value, []float64{1})
	}
	return variable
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
