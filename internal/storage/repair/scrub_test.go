package repair

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/protocol"
)

func TestScrubOfALargeDiskMeetsItsDeadlineUnderLoad(t *testing.T) {
	const storedBytes = 15 << 40
	require.LessOrEqual(t, storedBytes/float64(computeScrubRate(storedBytes, true)), scrubDeadline.Seconds()/2+1)
	require.Equal(t, rate.Limit(16<<20), computeScrubRate(1<<30, true))
}

func TestOnlyFilesThatWereSkippedWithoutAMarkGetOne(t *testing.T) {
	skipped := protocol.Attempt{AttemptID: protocol.AttemptID{1}}
	layouts := []*protocol.Layout{
		{Epoch: 2, Nodes: []string{"a", "removed"}, Attempt: skipped},
		{Epoch: 2, Nodes: []string{"a", "removed"}, Options: protocol.LayoutOptions{IsAbandoned: true}},
		{Epoch: 2, Nodes: []string{"b", protocol.VacantSlot, "a"}},
		{Epoch: 1, Nodes: []string{"a", "removed"}},
		{Epoch: 3, Nodes: []string{"a", "b", "added"}},
	}
	directory := &protocol.Directory{
		ClusterVersion: protocol.ClusterVersion4,
		StorageEpoch:   2,
		StorageNodes:   []protocol.Node{{Name: "a"}, {Name: "b"}},
	}
	require.Empty(t, listUnmarkedFiles(layouts, directory))
	directory.ClusterVersion = protocol.ClusterVersion5
	require.Equal(t, []protocol.Attempt{skipped}, listUnmarkedFiles(layouts, directory))
}
