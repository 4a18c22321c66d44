package table

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/schema"
)

const (
	// A publisher holds a cell or a class if that share of its rows has it.
	cellHolderShare  = 0.05
	classHolderShare = 0.01
	// The holders decide only if the median publisher has less than absentRatio of that share.
	absentRatio = 0.04
	// holderWindowCount is the number of disjoint windows of findCodeHolders that span a number's levels.
	holderWindowCount = 10
)

// holderGroup is the publishers that have many rows of a cell or class that most lack, such as
// children's ages. The others vote for no effect there, which would erase a real one.
type holderGroup struct {
	// publishers is empty unless replacing colluderCount votes could make isDeciding true.
	publishers    []int
	isDeciding    bool
	colluderCount int
}

// newHolderGroup takes each publisher's share of rows in the cell or class, or NaN if it abstains.
func newHolderGroup(shares []float64, holderShare float64, colluderCount int) holderGroup {
	group := holderGroup{colluderCount: colluderCount}
	sorted := sortVotes(slices.Clone(shares))
	if sorted[len(sorted)/2-colluderCount] >= absentRatio*holderShare {
		return group
	}
	for publisher, share := range shares {
		if share >= holderShare {
			group.publishers = append(group.publishers, publisher)
		}
	}
	group.isDeciding = sorted[len(sorted)/2] < absentRatio*holderShare && len(group.publishers) > colluderCount
	return group
}

func (p *fitInput) findClassHolders(class int) holderGroup {
	shares := make([]float64, len(p.votes))
	for publisher := range shares {
		shares[publisher] = p.publisherShares[publisher][p.schema.LabelIndex()][class]
	}
	return newHolderGroup(
		markAbstentions(p.votes, shares, p.schema.LabelIndex(), class),
		classHolderShare,
		p.colluderCount,
	)
}

// findCellHolders returns a group for each cell of the basis. Missing cells have no holders.
func (p *fitInput) findCellHolders() []holderGroup {
	cellShares := make([][]float64, len(p.votes))
	parallel.RunTasks(len(cellShares), func(publisher int) {
		cellShares[publisher] = p.basis.ComputeCellShares(p.publisherShares[publisher])
	})
	groups := make([]holderGroup, p.basis.CellCount)
	shares := make([]float64, len(p.votes))
	for index, column := range p.basis.Columns {
		for cell := range column.CellCount {
			for publisher := range shares {
				shares[publisher] = cellShares[publisher][column.CellOffset+cell]
			}
			markAbstentions(p.votes, shares, index, cell)
			groups[column.CellOffset+cell] = newHolderGroup(shares, cellHolderShare, p.colluderCount)
		}
	}
	return groups
}

// findCodeHolders returns the groups of each code of a column, from shares[publisher][column][code].
// A level of a number has two groups: those of the tenth of the levels below it, and above it.
func findCodeHolders(
	tableSchema *schema.Schema, votes [][]*Vote, shares [][][]float64, column, colluderCount int,
) [][]holderGroup {
	levelCount := tableSchema.Columns[column].LevelCount()
	width := 1
	if tableSchema.Columns[column].IsNumeric() {
		width = 1 + levelCount/holderWindowCount
	}
	holderShare := cellHolderShare
	if column == tableSchema.LabelIndex() {
		holderShare = classHolderShare
	}
	windows := make([]holderGroup, levelCount-width+1)
	windowShares := make([]float64, len(shares))
	for start := range windows {
		for publisher := range windowShares {
			windowShares[publisher] = floats.Sum(shares[publisher][column][start:][:width])
		}
		windows[start] = newHolderGroup(markAbstentions(votes, windowShares, column, start), holderShare, colluderCount)
	}
	groups := make([][]holderGroup, levelCount+1)
	for level := range levelCount {
		for _, start := range slices.Compact([]int{max(level-width+1, 0), min(level, len(windows)-1)}) {
			groups[level] = append(groups[level], windows[start])
		}
	}
	return groups
}

// adjustEstimate moves the value into the range of the holders' medians without any colluderCount
// of them. It widens the interval to every value that colluders could cause by joining or leaving.
func (g *holderGroup) adjustEstimate(e estimate, votes []float64) estimate {
	if len(g.publishers) == 0 {
		return e
	}
	held := make([]float64, len(g.publishers))
	for index, publisher := range g.publishers {
		held[index] = votes[publisher]
	}
	if held = sortVotes(held); len(held) == 0 {
		return e
	}
	low, high := findMedianRange(held, min(g.colluderCount, len(held)-1))
	if g.isDeciding && len(held) > g.colluderCount {
		e.value = clampValue(e.value, low, high)
	}
	return estimate{value: e.value, low: min(e.low, low), high: max(e.high, high)}
}
