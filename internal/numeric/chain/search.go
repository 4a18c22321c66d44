package chain

import (
	"math"
	"math/bits"

	"cirrus.example/cirrus/internal/base/simd"
)

// searchTree is a cellTable as a binary search tree, which fits in vector registers. A cell goes from node i to 2i+1
// if it reaches the threshold at i, or else to 2i. It starts at 1, and ends at 256 plus its code.
type searchTree = [256]int16

// searchFeatures replaces lookUpFeatures, unless it is nil. It writes one vector for each of tables, from features on.
var searchFeatures func(codes *[groupRowCount]byte, features, cells *vector, tree *searchTree, tables []simd.WordTable)

// newSearchTree requires that the codes of the cells in use do not decrease.
func newSearchTree(cellCodes *cellTable) *searchTree {
	tree, cell := new(searchTree), 0
	for code := 1; code < len(tree); code++ {
		for cell < len(cellCodes) && int(cellCodes[cell]) < code {
			cell++
		}
		node := (len(tree) + code) >> (bits.TrailingZeros(uint(code)) + 1)
		if tree[node] = int16(cell); cell == len(cellCodes) {
			tree[node] = math.MaxInt16
		}
	}
	return tree
}

func newPairTables(features [][]byte) []simd.WordTable {
	tables := make([]simd.WordTable, len(features)/2)
	for feature, values := range features {
		copy(tables[feature/2][feature%2][:], values)
	}
	return tables
}
