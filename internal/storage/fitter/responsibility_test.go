package fitter

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestFitStopsOnlyAfterALastingLossOfResponsibility(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isResponsible atomic.Bool
		ctx, stop := watchResponsibility(t.Context(), isResponsible.Load)
		defer stop()
		for range 3 {
			time.Sleep(handoverDelay / 2)
			isResponsible.Store(true)
			time.Sleep(time.Second)
			isResponsible.Store(false)
		}
		require.NoError(t, ctx.Err())
		time.Sleep(handoverDelay + time.Second)
		require.ErrorIs(t, context.Cause(ctx), errNotResponsible)
	})
}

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

func TestNodeWithTheVotesHedgesEarlyAndNewGeneratorsAreHedgedToo(t *testing.T) {
	p := newTestPool(t, 6)
	m := newMaintainer(&Fitter{Config: Config{Node: healthyNode{}}}, "labs")
	m.replica.isWarm.Store(true)
	now := p.now
	requireDelay := func(expected time.Duration) {
		t.Helper()
		m.recordWaits(p.getPlan(), now)
		require.False(t, m.isHedgeDue(now.Add(expected-1)))
		require.True(t, m.isHedgeDue(now.Add(expected)))
	}
	p.appendEntry(protocol.Entry{Kind: protocol.EntryRecall, Site: "0"})
	requireDelay(warmHedgeDelay)
	m.replica.isWarm.Store(false)
	requireDelay(initialHedgeDelay)
	require.NotNil(t, p.fitIfDue(0))

	p.publishBatch(1, 1)
	requireDelay(initialHedgeDelay)
	// Each model restarts the wait, although another generator is pending.
	require.NotNil(t, p.fitIfDue(time.Minute))
	p.publishBatch(2, 1)
	now = now.Add(8 * time.Second)
	requireDelay(hedgeDelayFactor * 8 * time.Second)
}

type healthyNode struct{ Node }

func (healthyNode) FindFitFailure(string) string { return "" }
