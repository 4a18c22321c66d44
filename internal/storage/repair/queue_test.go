package repair

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func newTestLayout(file byte, revision uint64) *protocol.Layout {
	layout := &protocol.Layout{Revision: revision}
	layout.FileDigest[0] = file
	return layout
}

func TestRevisionSetEqualsAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var set revisionSet
	expected := map[uint64]bool{}
	for range 5000 {
		// Few offsets in each block make blocks empty again.
		revision := 1 + random.Uint64N(20)*revisionBlockSize + []uint64{0, 63, revisionBlockSize - 1}[random.IntN(3)]
		isMember := random.IntN(2) == 0
		set.setMembership(revision, isMember)
		if delete(expected, revision); isMember {
			expected[revision] = true
		}
		var actual []uint64
		for page := set.listPage(0); len(page) > 0; page = set.listPage(page[len(page)-1]) {
			actual = append(actual, page...)
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), actual)
		require.Len(t, actual, set.count)
	}
}

func TestFullQueueForgetsNoRepairAndFailedOnesLeaveRoom(t *testing.T) {
	const capacity, shardCount = 4, 20
	for _, isCorrupt := range []bool{false, true} {
		queue := newRepairQueue(capacity)
		for file := range byte(shardCount) {
			require.True(t, queue.addTask(newTestLayout(file, 1+uint64(file)), isCorrupt))
		}
		require.Zero(t, queue.countFreeSlots())
		for file := range byte(shardCount) {
			layout := newTestLayout(file, 1+uint64(file))
			queue.postponeTask(layout.Attempt)
			require.False(t, queue.addTask(layout, isCorrupt))
		}
		require.GreaterOrEqual(t, queue.countFreeSlots(), capacity/2)
		require.Equal(t, shardCount, queue.countBacklog())
		require.EqualValues(t, 1, queue.getFirstRevision())
	}
}

func TestRepairIsPostponedUnderTheRevisionOfItsLastMove(t *testing.T) {
	queue := newRepairQueue(4)
	first, moved := newTestLayout(1, 1), newTestLayout(1, 9)
	queue.addTask(first, false)
	queue.addTask(moved, false)
	queue.postponeTask(first.Attempt)
	queue.resumeTasks(queue.listPostponed(0), []*protocol.Layout{newTestLayout(2, 5), moved})
	require.Equal(t, []*protocol.Layout{moved}, queue.startDueTasks())
	require.Equal(t, 1, queue.countBacklog())
}
