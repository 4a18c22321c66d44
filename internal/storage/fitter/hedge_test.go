package fitter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHedgeDelayFollowsTheUsualWait(t *testing.T) {
	var timer hedgeTimer
	now := time.Unix(1, 0)
	for _, wait := range []struct {
		name                    string
		expectedDelay, duration time.Duration
		// ownFitDuration is set if this node's fit ends the wait.
		ownFitDuration time.Duration
	}{
		{"the first fit", initialHedgeDelay, 2 * time.Second, 0},
		{"a slow node", minHedgeDelay, 13 * time.Second, 3 * time.Second},
		{"the same slow node", minHedgeDelay, 13 * time.Second, 3 * time.Second},
		{"a large fit that wins against the hedge", minHedgeDelay, 80 * time.Second, 0},
		{"a small fit", 160 * time.Second, time.Second, 0},
		{"a long outage", 80 * time.Second, time.Hour, 0},
		{"after the outage", maxHedgeDelay, time.Second, 0},
	} {
		require.False(t, timer.isDue(now.Add(time.Hour)), "nobody waits before %s", wait.name)
		timer.recordState(true, now)
		timer.recordState(true, now.Add(time.Millisecond))
		require.False(t, timer.isDue(now.Add(wait.expectedDelay-1)), wait.name)
		require.True(t, timer.isDue(now.Add(wait.expectedDelay)), wait.name)
		now = now.Add(wait.duration)
		if wait.ownFitDuration > 0 {
			timer.recordOwnFit(now.Add(-wait.ownFitDuration))
		}
		timer.recordState(false, now)
	}
}
