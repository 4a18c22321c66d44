package chain

import (
	"math"
	"math/rand/v2"
	"slices"
)

// These index the outputs of a number's nodes, in the order of listFunctions.
const (
	locationNode = iota
	scaleNode
	missingNode
	numberNodeCount
)

// codeDrawer writes one step's codes and features.
type codeDrawer interface {
	drawCodes(g *rowGroup, codes *[groupRowCount]byte)
}

// newNumberDrawer converts the program of a number to the fastest equivalent that the processor supports.
var newNumberDrawer = func(p *program) codeDrawer { return p }

// nodeSummer writes the outputs of up to numberNodeCount adjacent nodes of a step.
type nodeSummer interface{ sumNodes(g *rowGroup) }

// newNodeSummer returns the fastest summer that the processor supports.
var newNodeSummer = func(functions []Function) nodeSummer {
	var nodes separateNodes
	for _, function := range functions {
		nodes = append(nodes, sparseNode{listTerms(function), function.Intercept})
	}
	return nodes
}

type sparseNode struct {
	terms     []term
	intercept int32
}

type separateNodes []sparseNode

func (nodes separateNodes) sumNodes(g *rowGroup) {
	for index, node := range nodes {
		sumTerms(&g.outputs[index], g.features, node.terms, node.intercept)
	}
}

// listTerms returns an even number of terms, without the zero weights.
func listTerms(function Function) (terms []term) {
	for pair := range len(function.Weights) / 2 {
		if weights := joinPair(function.Weights[2*pair], function.Weights[2*pair+1]); weights != 0 {
			terms = append(terms, term{int32(pair), weights})
		}
	}
	return append(terms, make([]term, len(terms)%2)...)
}

func newCodeDrawer(step *Step, firstPair int) codeDrawer {
	p := newProgram(step, firstPair)
	if p.cells != nil {
		return newNumberDrawer(&p)
	}
	return &p
}

// rowGroup is the state of the rows that are drawn together.
type rowGroup struct {
	outputs [numberNodeCount]vector
	choices vector
	codes   [groupRowCount]byte
	// features holds the pairs of all steps.
	features         []vector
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
	return &rowGroup{
		features: make([]vector, pairCount), logistic: getLogisticNoise(), gumbel: getGumbelNoise(), random: random,
	}
}

func (g *rowGroup) drawNoise(table *noiseTable) *[groupRowCount]int16 {
	if g.offsetCount == 0 {
		g.offsets, g.offsetCount = g.random.Uint64(), 4
	}
	offset := g.offsets % noiseCount
	g.offsets /= noiseCount
	g.offsetCount--
	return (*[groupRowCount]int16)(table[offset:])
}

// program is a Step in the form that the kernels read.
type program struct {
	*Step

	// summers has an element for each numberNodeCount of listFunctions.
	summers       []nodeSummer
	cells         *cellTable
	featureTables []featureTable
	firstPair     int
	// initialChoices holds the code that a category has unless a logit beats it.
	initialChoices vector
}

func newProgram(step *Step, firstPair int) program {
	p := program{Step: step, firstPair: firstPair}
	for functions := range slices.Chunk(step.listFunctions(), numberNodeCount) {
		p.summers = append(p.summers, newNodeSummer(functions))
	}
	p.featureTables = make([]featureTable, max(len(step.Features)/2-1, 0)/pairsPerLookup+1)
	for pair := range len(step.Features) / 2 {
		for code, low := range step.Features[2*pair] {
			p.featureTables[pair/pairsPerLookup][code][pair%pairsPerLookup] = joinPair(
				low,
				step.Features[2*pair+1][code],
			)
		}
	}
	if len(step.Levels) == 0 {
		p.cells = tabulateCells(step.CutPoints)
		return p
	}
	for row := range p.initialChoices {
		p.initialChoices[row] = int32(step.Levels[0])
		if len(step.Values) > 1 {
			p.initialChoices[row] |= math.MinInt32
		}
	}
	return p
}

// tabulateCells gives each cell the two levels that cover most of it. A narrower one loses its part.
func tabulateCells(cutPoints []int32) *cellTable {
	cells := new(cellTable)
	level := 0
	for cell := range cells {
		cellStart := int32(cell-cellCount/2) << cellBits
		type part struct{ level, start, width int32 }
		var widest, second part
		for start := int32(0); start < 1<<cellBits; {
			for level < len(cutPoints) && cutPoints[level] <= cellStart+start {
				level++
			}
			current := part{int32(level), start, 1<<cellBits - start}
			if level < len(cutPoints) && cutPoints[level] < cellStart+1<<cellBits {
				current.width = cutPoints[level] - cellStart - start
			}
			if current.width > widest.width {
				widest, second = current, widest
			} else if current.width > second.width {
				second = current
			}
			start += current.width
		}
		lower, upper := second, widest
		if second.start > widest.start {
			lower, upper = widest, second
		}
		cells[cell] = lower.level | upper.level<<codeBits | upper.start<<16
	}
	return cells
}

func (p *program) drawCodes(g *rowGroup, codes *[groupRowCount]byte) {
	missingCode := len(p.Levels)
	if p.cells != nil {
		missingCode = len(p.CutPoints) + 1
		p.summers[0].sumNodes(g)
		drawNumbers(&g.choices, &g.outputs[locationNode], &g.outputs[scaleNode], g.drawNoise(g.logistic), p.cells)
	} else {
		p.drawCategories(g)
	}
	if p.Missing != nil {
		// The mask gives the drawn level the score zero.
		keepBestChoice(
			&g.choices,
			p.computeOutput(g, len(p.Values)),
			g.drawNoise(g.logistic),
			int32(missingCode),
			codeMask,
		)
	}
	for index := range p.featureTables {
		features := (*[pairsPerLookup]vector)(g.features[p.firstPair+index*pairsPerLookup:])
		lookUpFeatures(codes, features, &g.choices, &p.featureTables[index])
	}
}

// computeOutput returns the output of a node. A step must request its nodes in order.
func (p *program) computeOutput(g *rowGroup, node int) *vector {
	if node%numberNodeCount == 0 {
		p.summers[node/numberNodeCount].sumNodes(g)
	}
	return &g.outputs[node%numberNodeCount]
}

// drawCategories takes the largest of the logits plus Gumbel noise, which is a draw from their softmax.
func (p *program) drawCategories(g *rowGroup) {
	g.choices = p.initialChoices
	noise := g.gumbel
	if len(p.Values) == 1 {
		noise = g.logistic
	}
	levels := p.Levels[p.countGroups()-len(p.Values):]
	for index := range p.Values {
		keepBestChoice(&g.choices, p.computeOutput(g, index), g.drawNoise(noise), int32(levels[index]), -1)
	}
	if len(p.RestThresholds) == 0 {
		return
	}
	restLevels := p.Levels[p.countGroups()-1:]
	for row, choice := range &g.choices {
		if byte(choice) == restLevels[0] {
			index, _ := slices.BinarySearch(p.RestThresholds, int32(g.random.Uint64()%restThresholdUnit)+1)
			g.choices[row] = int32(restLevels[index])
		}
	}
}
