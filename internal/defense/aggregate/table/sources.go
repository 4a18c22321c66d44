package table

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/format/budget"
)

const (
	// MaxVoteRowCount is the number of rows of one generator that a vote can use. Fewer rows add
	// sampling noise, which widens the spread of the votes, and with it what colluders can shift.
	MaxVoteRowCount = 200_000
	// revoteGrowthFactor limits a generator that publishes default batches to three votes.
	revoteGrowthFactor = 4

	newestGeneratorCount    = 3
	costliestGeneratorCount = 3
)

// NeedsNewVote reports whether a generator's vote on votedRowCount rows should be replaced, now
// that it has availableRowCount.
func NeedsNewVote(votedRowCount, availableRowCount int) bool {
	return votedRowCount < min(availableRowCount, MaxVoteRowCount) &&
		availableRowCount >= min(revoteGrowthFactor*votedRowCount, MaxVoteRowCount)
}

// SelectGenerators returns the increasing indexes of the generators of one site that vote. costs
// lists them from the oldest. Besides the newest, it keeps those with the largest epsilon, and of
// equals the oldest, since a site's first generator usually covers its whole history.
func SelectGenerators(costs []budget.Budget) []int {
	indexes := make([]int, len(costs))
	for index := range indexes {
		indexes[index] = index
	}
	olderCount := max(len(costs)-newestGeneratorCount, 0)
	slices.SortStableFunc(indexes[:olderCount], func(a, b int) int {
		return cmp.Compare(costs[b].MicroEpsilon, costs[a].MicroEpsilon)
	})
	indexes = slices.Delete(indexes, min(costliestGeneratorCount, olderCount), olderCount)
	slices.Sort(indexes)
	return indexes
}
