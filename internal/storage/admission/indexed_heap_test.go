package admission

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapAgreesWithASortedList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	keys := map[int]int{}
	compare := func(a, b int) int { return cmp.Or(cmp.Compare(keys[a], keys[b]), cmp.Compare(a, b)) }
	actual := newIndexedHeap(compare)
	for range 5000 {
		item := random.IntN(50)
		if random.IntN(3) == 0 {
			actual.removeItem(item)
			delete(keys, item)
			continue
		}
		keys[item] = random.IntN(100)
		actual.updateItem(item)
		expected := slices.SortedFunc(maps.Keys(keys), compare)
		require.Equal(t, expected[0], actual.items[0])
		expected = slices.DeleteFunc(expected, func(item int) bool { return keys[item] >= 10 })
		least := actual.appendLeast(nil, 5, func(item int) bool { return keys[item] < 10 })
		require.Len(t, least, min(5, len(expected)))
		require.Subset(t, expected, least)
	}
}

func TestQueuedTransfersOfOneMemberCostAnotherNoComparison(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		comparisonCount := 0
		c.waiting[ClassReader].compare = func(a, b *memberQueue) int {
			comparisonCount++
			return compareQueues(a, b)
		}
		var transfers []*Transfer
		addTransfer := func(member string) {
			transfers = append(
				transfers,
				c.addTransfer(&Transfer{class: ClassReader, member: member, weight: unitWeight}),
			)
		}
		for range 10_000 {
			addTransfer("busy")
		}
		addTransfer("quiet")
		require.LessOrEqual(t, comparisonCount, 2)
		for _, transfer := range slices.Backward(transfers) {
			transfer.Finish()
		}
		require.Zero(t, c.waiting[ClassReader].Len())
	})
}
