package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// offerReleases offers 100 releases of one site a second, of which verdictCount get a verdict after
// latency. It returns the number of refusals.
func offerReleases(backlog *Backlog, now *time.Time, seconds, verdictCount int, latency time.Duration) int {
	refusalCount := 0
	for index := range 100 * seconds {
		*now = now.Add(10 * time.Millisecond)
		if backlog.CheckRelease("site", *now) == nil {
			backlog.AddRelease("site")
		} else {
			refusalCount++
		}
		if index%100 < verdictCount && backlog.totalCount > 0 {
			backlog.RemoveRelease("site", latency)
		}
	}
	return refusalCount
}

func TestOutagesQueueReleases(t *testing.T) {
	for name, verdictCount := range map[string]int{"no verdicts": 0, "half of the panels stall": 50} {
		backlog := NewBacklog()
		now := startTime
		require.Zero(t, offerReleases(backlog, &now, 10, verdictCount, 50*time.Millisecond), name)
		require.Equal(t, 10*(100-verdictCount), backlog.totalCount, name)
	}
}

func TestTheLimitFallsInAnOverloadAndRecovers(t *testing.T) {
	backlog := NewBacklog()
	now := startTime
	offerReleases(backlog, &now, 1, 100, 50*time.Millisecond)
	require.Positive(t, offerReleases(backlog, &now, 20, 50, time.Second))
	require.LessOrEqual(t, backlog.totalCount, minBacklogLimit)

	offerReleases(backlog, &now, 1, 100, 50*time.Millisecond)
	require.Zero(t, offerReleases(backlog, &now, 6, 100, 50*time.Millisecond))
	require.Equal(t, maxBacklogLimit, backlog.limit)
}
