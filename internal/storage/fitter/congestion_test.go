package fitter

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type congestedNode struct {
	Node

	endTime time.Time
}

func (n congestedNode) IsCongested() bool { return time.Now().Before(n.endTime) }

func TestBackgroundVoteWaitsOutCongestionButNotForever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for congestion, expected := range map[time.Duration]time.Duration{
			0: 0, time.Minute: time.Minute + uncongestedPeriod, time.Hour: maxCongestionDelay,
		} {
			start := time.Now()
			f := &Fitter{Config: Config{Node: congestedNode{endTime: start.Add(congestion)}}}
			require.NoError(t, f.waitUntilUncongested(t.Context()))
			require.InDelta(t, expected, time.Since(start), float64(checkInterval))
		}
	})
}
