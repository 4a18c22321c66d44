package aggregate

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/format/budget"
)

const (
	newestGeneratorCount    = 3
	costliestGeneratorCount = 3
)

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
