package network

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/base/parallel"
)

const (
	// candidateCount is the number of earlier columns, the most informative, on which a column can depend.
	candidateCount = 32
	// A number that is missing in more than maxEarlyMissingShare of the rows is drawn late.
	maxEarlyMissingShare = 0.3
)

// family is a column and the earlier columns on which it may depend, the most informative first.
type family struct {
	child      int
	candidates []int
	// fine is the child's fine bin given the first candidate's fine bin.
	fine conditional
}

// chooseFamilies returns the columns in sampling order.
func (p *fitInput) chooseFamilies(pairs [][]conditional) []family {
	information := make([][]float64, len(pairs))
	for child := range pairs {
		information[child] = make([]float64, len(pairs))
		for parent, pair := range pairs[child] {
			if parent != child {
				information[child][parent] = p.measureInformation(pair)
			}
		}
	}
	order := p.orderColumns(information)
	families := make([]family, len(order))
	parallel.RunTasks(len(order), func(position int) {
		child := order[position]
		candidates := slices.Clone(order[:position])
		slices.SortStableFunc(candidates, func(a, b int) int {
			return cmp.Compare(information[child][b], information[child][a])
		})
		f := family{child: child, candidates: candidates[:min(position, candidateCount)]}
		f.fine = newMarginal(p.columns[child].fine.shares)
		if position > 0 {
			f.fine = p.voteOnPair(&p.columns[candidates[0]].fine, &p.columns[child].fine)
		}
		families[position] = f
	})
	return families
}

// measureInformation returns the mutual information of a pair, less the part that sampling noise explains.
func (p *fitInput) measureInformation(pair conditional) float64 {
	return pair.measureGain(newMarginal(pair.computeMarginal())) - p.estimateNoise(len(pair.shares), pair.binCount)
}

// estimateNoise returns the mutual information, in nats, that the votes give two independent columns.
func (p *fitInput) estimateNoise(parentBinCount, childBinCount int) float64 {
	return float64((parentBinCount-1)*(childBinCount-1)) / (p.typicalRowCount * float64(len(p.samples)))
}

// orderColumns follows the maximum spanning tree of information by Prim's algorithm, so that each
// column comes after its closest relative. Numbers that are often missing come last: as parents,
// their absence would change the weights of the others, which a sum cannot express.
func (p *fitInput) orderColumns(information [][]float64) (order []int) {
	const deferral = 1000
	penalties := make([]float64, len(information))
	priorities := make([]float64, len(information))
	for index, column := range p.columns {
		if column.isNumeric && column.coarse.shares[column.coarse.Count-1] > maxEarlyMissingShare {
			penalties[index] = deferral
		}
		priorities[index] = floats.Sum(information[index]) - penalties[index]
	}
	links := make([]float64, len(information))
	for len(order) < len(information) {
		next := floats.MaxIdx(priorities)
		order = append(order, next)
		penalties[next] = math.Inf(1)
		for column, value := range information[next] {
			links[column] = max(links[column], value)
		}
		floats.SubTo(priorities, links, penalties)
	}
	return order
}
