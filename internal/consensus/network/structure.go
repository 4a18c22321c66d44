package network

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/binning"
	"cirrus.example/cirrus/internal/parallel"
)

const (
	// Each column gets up to maxParentCount parents, out of its parentCandidateCount most informative
	// earlier columns. A parent must add minParentInformation, in nats.
	maxParentCount, parentCandidateCount, minParentInformation = 12, 32, 0.0002
	// maxStateCount limits the states that summarize a column's parents.
	maxStateCount = 48
)

// family is the distribution of a column given earlier columns. Each parent multiplies the odds of
// the child's bins. A state machine reads one parent at a time, so no table grows with their number.
type family struct {
	child   int
	parents []int
	// fine is the child's fine bin given the first parent's fine bin, which is also the first state.
	fine conditional
	// transitions[i] maps a state and the coarse bin of parents[i+1] to the next state.
	transitions [][]byte
	// coarse is the child's coarse bin given the last state.
	coarse conditional
}

// partition is a column at one resolution.
type partition struct {
	// bins[publisher][row] is the bin of a sampled cell, and shares the winsorized share of each bin.
	bins   [][]byte
	shares []float64
}

// networkFit holds the bins of every sampled cell, by column.
type networkFit struct {
	*pool
	coarse, fine []partition
	// zeroStates puts every row in state 0.
	zeroStates [][]byte
}

func newNetworkFit(p *pool) *networkFit {
	n := &networkFit{pool: p, coarse: make([]partition, len(p.columns)), fine: make([]partition, len(p.columns))}
	n.zeroStates = slices.Repeat([][]byte{make([]byte, maxSampleRowCount)}, len(p.samples))
	parallel.RunTasks(len(p.columns), func(column int) {
		n.coarse[column], n.fine[column] = p.binColumn(column, &p.columns[column].coarse), p.binColumn(column, &p.columns[column].fine)
	})
	return n
}

func (p *pool) binColumn(column int, bins *binning.Bins) (binned partition) {
	var histograms [][]float64
	for _, sample := range p.samples {
		indexes := make([]byte, sample.RowCount)
		for row, code := range sample.Columns[column] {
			indexes[row] = bins.OfCode[code]
		}
		binned.bins, histograms = append(binned.bins, indexes), append(histograms, countCells(indexes, bins.Count))
	}
	binned.shares = p.combineCounts(histograms)
	return binned
}

// fitPair returns the distribution of child given parent alone.
func (n *networkFit) fitPair(parent, child partition) (_ conditional, information float64) {
	return n.addParent(newMarginal(child.shares), n.zeroStates, parent, child)
}

// fitFamilies orders the columns along the maximum spanning tree of mutual information.
func (n *networkFit) fitFamilies() []family {
	columnCount := len(n.columns)
	information := make([][]float64, columnCount)
	for column := range information {
		information[column] = make([]float64, columnCount)
	}
	parallel.RunTasks(columnCount, func(child int) {
		for parent := range child {
			_, value := n.fitPair(n.coarse[parent], n.coarse[child])
			information[child][parent], information[parent][child] = value, value
		}
	})
	order := orderColumns(information)
	families := make([]family, columnCount)
	parallel.RunTasks(columnCount, func(position int) {
		child, candidates := order[position], slices.Clone(order[:position])
		slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(information[child][b], information[child][a]) })
		families[position] = n.fitFamily(child, candidates[:min(position, parentCandidateCount)])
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

// fitFamily adds candidates as parents in turn, and skips those that add too little information.
func (n *networkFit) fitFamily(child int, candidates []int) family {
	if len(candidates) == 0 {
		return family{child: child, fine: newMarginal(n.fine[child].shares), coarse: newMarginal(n.coarse[child].shares)}
	}
	f, states := family{child: child, parents: []int{candidates[0]}}, n.fine[candidates[0]].bins
	f.fine, _ = n.fitPair(n.fine[candidates[0]], n.fine[child])
	f.coarse = n.columns[child].coarsenBins(f.fine)
	for _, candidate := range candidates[1:] {
		if split, information := n.addParent(f.coarse, states, n.coarse[candidate], n.coarse[child]); information > minParentInformation {
			merged, transition := split.mergeStates(maxStateCount)
			f.coarse, f.parents, f.transitions = merged, append(f.parents, candidate), append(f.transitions, transition)
			states = applyTransition(transition, states, n.coarse[candidate])
		}
		if len(f.parents) == maxParentCount {
			break
		}
	}
	return f
}

func applyTransition(transition []byte, states [][]byte, parent partition) (nextStates [][]byte) {
	for publisher, bins := range parent.bins {
		next := slices.Clone(states[publisher])
		for row, state := range next {
			next[row] = transition[int(state)*len(parent.shares)+int(bins[row])]
		}
		nextStates = append(nextStates, next)
	}
	return nextStates
}
