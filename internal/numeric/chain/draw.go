package chain

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/simd"
)

// These index the outputs of a number's nodes, in the order of listFunctions.
const (
	locationNode = iota
	scaleNode
	missingNode
	numberNodeCount
)

// rowGroup is the state of the rows that are drawn together.
type rowGroup struct {
	outputs *[numberNodeCount]vector
	// A category's cell is its code.
	cells, scores *vector
	// features holds the pairs of all steps.
	features         []vector
	codes            [groupRowCount]byte
	logistic, gumbel *noiseTable
	random           *rand.ChaCha8
	// offsets holds offsetCount unused random offsets into a noiseTable.
	offsets     uint64
	offsetCount int
}

func (s *Sampler) newRowGroup(random *rand.ChaCha8) *rowGroup {
	// A lookup writes whole entries, so it can pass the last pair.
	pairCount := pairsPerLookup
	for _, step := range s.Steps {
		pairCount += len(step.Features) / 2
	}
	// An allocation of whole vectors is aligned to cache lines.
	vectors := make([]vector, numberNodeCount+2+pairCount)
	return &rowGroup{
		cells: &vectors[0], scores: &vectors[1],
		outputs: (*[numberNodeCount]vector)(vectors[2:]), features: vectors[2+numberNodeCount:],
		logistic: getLogisticNoise(), gumbel: getGumbelNoise(), random: random,
	}
}

func (g *rowGroup) drawNoise(table *noiseTable) *vector {
	if g.offsetCount == 0 {
		g.offsets, g.offsetCount = g.random.Uint64(), 4
	}
	offset := g.offsets % noiseCount
	g.offsets /= noiseCount
	g.offsetCount--
	return (*vector)(table[offset:])
}

// nodeProgram is a Function in the form that sumBlocks reads.
type nodeProgram struct {
	terms     []term
	intercept int16
	// supplied replaces the function, if it is not nil.
	supplied *vector
}

func newNodeProgram(function Function) nodeProgram {
	const twoCopies = 1<<16 + 1
	node := nodeProgram{intercept: function.Intercept}
	for _, block := range function.Blocks {
		node.terms = append(node.terms, term{int32(len(block.Terms)), int32(uint16(block.Bias)) * twoCopies})
		for _, t := range block.Terms {
			node.terms = append(node.terms, term{int32(t.getPair()) * vectorSize, int32(uint16(t)) * twoCopies})
		}
	}
	return node
}

func (n *nodeProgram) computeOutputs(g *rowGroup, outputs *vector) *vector {
	if n.supplied != nil {
		*outputs = *n.supplied
	} else {
		sumBlocks(outputs, g.features, n.terms, n.intercept)
	}
	return outputs
}

func fillVector(values *vector, value int16) { sumBlocks(values, nil, nil, value) }

// program is a Step in the form that the kernels read.
type program struct {
	*Step

	// nodes is in the order of listFunctions.
	nodes         []nodeProgram
	cellCodes     *cellTable
	featureTables []featureTable
	firstPair     int
	// These are cellCodes and featureTables for searchFeatures.
	cellTree   *searchTree
	pairTables []simd.WordTable
}

func newProgram(step *Step, firstPair int) program {
	p := program{Step: step, firstPair: firstPair, cellCodes: getIdentityCells()}
	for _, function := range step.listFunctions() {
		p.nodes = append(p.nodes, newNodeProgram(function))
	}
	p.featureTables = make([]featureTable, max(len(step.Features)/2-1, 0)/pairsPerLookup+1)
	for index := range p.featureTables {
		for code := range p.featureTables[index] {
			p.featureTables[index][code][pairsPerLookup] = int16(code)
		}
	}
	for feature, values := range step.Features {
		table, pair := &p.featureTables[feature/2/pairsPerLookup], feature/2%pairsPerLookup
		for code, value := range values {
			table[code][pair] |= int16(value) << (feature % 2 * 8)
		}
	}
	if len(step.Levels) == 0 {
		p.cellCodes = tabulateCells(step.CutPoints)
		if step.Missing == nil {
			p.nodes = append(p.nodes, nodeProgram{intercept: math.MinInt16})
		}
	}
	if searchFeatures != nil {
		p.cellTree, p.pairTables = newSearchTree(p.cellCodes), newPairTables(step.Features)
	}
	return p
}

var getIdentityTree = sync.OnceValue(func() *searchTree { return newSearchTree(getIdentityCells()) })

var getIdentityCells = sync.OnceValue(func() *cellTable {
	cellCodes := new(cellTable)
	for code := range len(featureTable{}) {
		cellCodes[code] = byte(code)
	}
	return cellCodes
})

func tabulateCells(cutPoints []int16) *cellTable {
	cellCodes, end := new(cellTable), cellCount
	for index, cutPoint := range slices.Backward(cutPoints) {
		for start := max(int(cutPoint)+cellCount/2, 0); end > start; end-- {
			cellCodes[end-1] = byte(index + 1)
		}
	}
	cellCodes[missingCell] = byte(len(cutPoints) + 1)
	return cellCodes
}

// drawCodes writes the step's codes and features.
func (p *program) drawCodes(g *rowGroup, codes *[groupRowCount]byte) {
	if len(p.Levels) == 0 {
		noise, missingNoise := g.drawNoise(g.logistic), g.drawNoise(g.logistic)
		prefetchOperands(codes, noise, missingNoise) // The sums hide their cache misses.
		for index := range p.nodes {
			p.nodes[index].computeOutputs(g, &g.outputs[index])
		}
		drawCells(g.cells, g.outputs, noise, missingNoise)
	} else {
		p.drawCategories(g)
	}
	p.lookUpCells(g, codes, p.cellCodes, p.cellTree)
}

// loadCodes writes the features of at most groupRowCount given codes.
func (p *program) loadCodes(g *rowGroup, codes []byte) {
	for row, code := range codes {
		g.cells[row] = int16(code)
	}
	clear(g.cells[len(codes):])
	p.lookUpCells(g, &g.codes, getIdentityCells(), getIdentityTree())
}

func (p *program) lookUpCells(g *rowGroup, codes *[groupRowCount]byte, cellCodes *cellTable, cellTree *searchTree) {
	if searchFeatures != nil {
		features := g.features[p.firstPair:][:len(p.pairTables)+1]
		searchFeatures(codes, &features[0], g.cells, cellTree, p.pairTables)
		return
	}
	for index := range p.featureTables {
		features := (*[pairsPerLookup]vector)(g.features[p.firstPair+index*pairsPerLookup:])
		lookUpFeatures(codes, features, g.cells, cellCodes, &p.featureTables[index])
	}
}

// drawCategories takes the largest of the logits plus Gumbel noise, which is a draw from their softmax.
func (p *program) drawCategories(g *rowGroup) {
	offerCode := func(node int, noise *noiseTable, code byte) {
		logits := p.nodes[node].computeOutputs(g, &g.outputs[0])
		keepBestChoice(g.cells, g.scores, logits, g.drawNoise(noise), int16(code))
	}
	fillVector(g.cells, int16(p.Levels[0]))
	noise, initialScore := g.gumbel, int16(math.MinInt16)
	if len(p.Values) == 1 {
		noise, initialScore = g.logistic, 0
	}
	fillVector(g.scores, initialScore)
	for node, level := range p.Levels[p.countGroups()-len(p.Values) : p.countGroups()] {
		offerCode(node, noise, level)
	}
	if len(p.RestThresholds) > 0 {
		p.drawRestLevels(g)
	}
	if p.Missing != nil {
		fillVector(g.scores, 0)
		offerCode(len(p.Values), g.logistic, byte(len(p.Levels)))
	}
}

func (p *program) drawRestLevels(g *rowGroup) {
	restLevels := p.Levels[p.countGroups()-1:]
	for row, code := range g.cells {
		if byte(code) == restLevels[0] {
			index, _ := slices.BinarySearch(p.RestThresholds, int32(g.random.Uint64()%restThresholdUnit)+1)
			g.cells[row] = int16(restLevels[index])
		}
	}
}
