//go:build !purego

package chain

import (
	"golang.org/x/sys/cpu"

	"cirrus.example/cirrus/internal/base/simd"
)

func init() {
	if cpu.X86.HasAVX2 {
		sumTerms = sumTermsAVX2
		keepBestChoice = keepBestChoiceAVX2
		drawNumbers = drawNumbersAVX2
		lookUpFeatures = lookUpFeaturesAVX2
	}
	if simd.HasAVX512 {
		newNodeSummer = newFusedNodes
		newNumberDrawer = newNumberProgramAVX512
	}
}

// fusedNodes loads each pair of features once for all of its nodes.
type fusedNodes struct {
	// sharedTerms holds a pair's index and its weights in each node. firstTerms has an even length, and
	// holds the pairs that only the first node reads.
	sharedTerms [][1 + numberNodeCount]int32
	firstTerms  []term
	intercepts  [numberNodeCount]int32
}

func newFusedNodes(functions []Function) nodeSummer {
	// A number without a missing node reads this logit, which no noise outweighs.
	const neverMissingLogit = -1 << 24
	nodes := &fusedNodes{intercepts: [numberNodeCount]int32{missingNode: neverMissingLogit}}
	var weights [][numberNodeCount]int32
	for node, function := range functions {
		nodes.intercepts[node] = function.Intercept
		for pair := range len(function.Weights) / 2 {
			if pair == len(weights) {
				weights = append(weights, [numberNodeCount]int32{})
			}
			weights[pair][node] = joinPair(function.Weights[2*pair], function.Weights[2*pair+1])
		}
	}
	for pair, w := range weights {
		if w[1] != 0 || w[2] != 0 {
			nodes.sharedTerms = append(nodes.sharedTerms, [...]int32{int32(pair), w[0], w[1], w[2]})
		} else if w[0] != 0 {
			nodes.firstTerms = append(nodes.firstTerms, term{int32(pair), w[0]})
		}
	}
	nodes.firstTerms = append(nodes.firstTerms, make([]term, len(nodes.firstTerms)%2)...)
	return nodes
}

func (n *fusedNodes) sumNodes(g *rowGroup) {
	sumNodesAVX512(&g.outputs, g.features, n.firstTerms, n.sharedTerms, &n.intercepts)
}

// numberProgramAVX512 draws a number without a scalar load: it searches the cut points, and looks up the
// features, by permutations. See journal/batch-kernels.md.
type numberProgramAVX512 struct {
	summer nodeSummer
	// tree is a binary search tree, in which node i has the children 2i and 2i+1. Each holds the last
	// position of its left subtree.
	tree        *[256]int32
	pairTables  [][2]simd.WordTable
	firstPair   int
	missingCode int32
	hasMissing  bool
}

func newNumberProgramAVX512(p *program) codeDrawer {
	number := &numberProgramAVX512{
		summer: p.summers[0], tree: buildSearchTree(p.cells),
		firstPair: p.firstPair, missingCode: int32(len(p.CutPoints) + 1), hasMissing: p.Missing != nil,
	}
	number.pairTables = make([][2]simd.WordTable, len(p.Features)/2)
	for feature, values := range p.Features {
		number.pairTables[feature/2][feature%2] = simd.NewWordTable(values)
	}
	return number
}

// buildSearchTree returns the tree that gives every position the level that cells gives it.
func buildSearchTree(cells *cellTable) *[256]int32 {
	// starts[level] is the first position with at least that level.
	starts := make([]int32, 0, 256)
	extendStarts := func(level, position int32) {
		for int32(len(starts)) <= level {
			starts = append(starts, position)
		}
	}
	for index, cell := range cells {
		extendStarts(cell&codeMask, int32(index)<<cellBits)
		extendStarts(cell>>codeBits&codeMask, int32(index)<<cellBits+cell>>16)
	}
	extendStarts(codeMask, cellCount<<cellBits)
	tree := new([256]int32)
	for nodeCount := 1; nodeCount < len(tree); nodeCount *= 2 {
		for index := range nodeCount {
			tree[nodeCount+index] = starts[(2*index+1)*len(tree)/(2*nodeCount)] - 1
		}
	}
	return tree
}

func (p *numberProgramAVX512) drawCodes(g *rowGroup, codes *[groupRowCount]byte) {
	p.summer.sumNodes(g)
	noise := g.drawNoise(g.logistic)
	missingNoise := noise
	if p.hasMissing {
		missingNoise = g.drawNoise(g.logistic)
	}
	drawCodesAVX512(codes, &g.outputs, noise, missingNoise, p.tree, p.missingCode)
	lookUpPairsAVX512(&g.features[p.firstPair], codes, p.pairTables)
}
