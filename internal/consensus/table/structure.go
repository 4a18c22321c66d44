package table

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/parallel"
)

const (
	maxParentCount = 3
	// parentCandidateCount is the number of earlier columns that are tried as each further parent.
	parentCandidateCount = 5
	// structureRowCount is the most rows of each publisher that the choice of parents reads.
	structureRowCount = 5000
	// backoffRowCount is the weight, in rows per publisher, of the conditional with one parent fewer.
	backoffRowCount = 0.3
)

// family is a column and the earlier columns on which it depends, most informative first.
type family struct {
	child   int
	parents []int
}

// networkFit holds the coarse bin of every sampled cell, as coarseBins[publisher][column][row].
type networkFit struct {
	*pool
	coarseBins [][][]byte
}

func newNetworkFit(p *pool) *networkFit {
	n := &networkFit{pool: p, coarseBins: make([][][]byte, len(p.samples))}
	parallel.RunTasks(len(p.samples), func(publisher int) {
		for column, codes := range p.samples[publisher].Columns {
			bins := make([]byte, len(codes))
			for row, code := range codes {
				bins[row] = p.columns[column].coarse.OfCode[code]
			}
			n.coarseBins[publisher] = append(n.coarseBins[publisher], bins)
		}
	})
	return n
}

// combineFamily returns the robust joint distribution of the coarse bins of f, from at most
// maxRowCount rows of each publisher. The first parent is the most significant digit of a cell's
// index, and the child the least.
func (n *networkFit) combineFamily(f family, maxRowCount int) []float64 {
	columns, cellCount := append(slices.Clone(f.parents), f.child), 1
	for _, column := range columns {
		cellCount *= n.columns[column].coarse.Count
	}
	buffer := make([]uint16, maxRowCount)
	return n.combineShares(cellCount, func(publisher int, counts []uint32) {
		rowCount := n.samples[publisher].RowCount
		stride := (rowCount + maxRowCount - 1) / maxRowCount
		cells := buffer[:rowCount/stride]
		clear(cells)
		for _, column := range columns {
			bins, radix := n.coarseBins[publisher][column], uint16(n.columns[column].coarse.Count)
			for index, cell := range cells {
				cells[index] = cell*radix + uint16(bins[index*stride])
			}
		}
		for _, cell := range cells {
			counts[cell] += uint32(stride)
		}
	})
}

// measureInformation returns the mutual information between the child and its last parent, given
// the other parents, less the part that sampling noise explains.
func (n *networkFit) measureInformation(f family) float64 {
	childCount, lastCount := n.columns[f.child].coarse.Count, n.columns[f.parents[len(f.parents)-1]].coarse.Count
	cellCost := 1 / (min(n.findMedianRowCount(), float64(structureRowCount)) * float64(len(n.samples)))
	information, marginal := 0.0, make([]float64, childCount)
	for context := range slices.Chunk(n.combineFamily(f, structureRowCount), childCount*lastCount) {
		clear(marginal)
		for shares := range slices.Chunk(context, childCount) {
			floats.Add(marginal, shares)
		}
		for shares := range slices.Chunk(context, childCount) {
			scale := floats.Sum(marginal) / floats.Sum(shares)
			for bin, share := range shares {
				if share > 0 {
					information += share*math.Log(share*scale/marginal[bin]) - cellCost
				}
			}
		}
	}
	return information
}

// chooseFamilies orders the columns along the maximum spanning tree of mutual information, and
// then adds parents greedily.
func (n *networkFit) chooseFamilies() []family {
	columnCount := len(n.columns)
	information := make([][]float64, columnCount)
	for column := range information {
		information[column] = make([]float64, columnCount)
	}
	parallel.RunTasks(columnCount, func(child int) {
		for parent := range child {
			value := n.measureInformation(family{child, []int{parent}})
			information[child][parent], information[parent][child] = value, value
		}
	})
	order := orderColumns(information)
	families := make([]family, columnCount)
	parallel.RunTasks(columnCount, func(position int) {
		child, candidates := order[position], slices.Clone(order[:position])
		slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(information[child][b], information[child][a]) })
		families[position] = n.chooseParents(child, candidates)
	})
	return families
}

// orderColumns is Prim's algorithm, started at the column with the most information in total.
func orderColumns(information [][]float64) (order []int) {
	totals, links := make([]float64, len(information)), make([]float64, len(information))
	for column, values := range information {
		totals[column] = floats.Sum(values)
	}
	for next := floats.MaxIdx(totals); len(order) < len(information); next = floats.MaxIdx(links) {
		order = append(order, next)
		for column, value := range information[next] {
			links[column] = max(links[column], value)
		}
		for _, column := range order {
			links[column] = math.Inf(-1)
		}
	}
	return order
}

// chooseParents consumes candidates, which are ordered by their information about child.
func (n *networkFit) chooseParents(child int, candidates []int) family {
	if len(candidates) == 0 {
		return family{child: child}
	}
	parents, candidates := []int{candidates[0]}, candidates[1:]
	for len(parents) < maxParentCount {
		bestIndex, bestInformation := -1, 0.0
		for index, candidate := range candidates[:min(len(candidates), parentCandidateCount)] {
			if information := n.measureInformation(family{child, append(parents, candidate)}); information > bestInformation {
				bestIndex, bestInformation = index, information
			}
		}
		if bestIndex < 0 {
			break
		}
		parents = append(parents, candidates[bestIndex])
		candidates = slices.Delete(candidates, bestIndex, bestIndex+1)
	}
	return family{child, parents}
}
