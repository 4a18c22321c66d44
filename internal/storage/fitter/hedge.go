package fitter

import (
	"cmp"
	"math"
	"time"
)

// A fit for which readers wait also starts at the next node after hedgeDelayFactor times the usual wait,
// within these bounds. That node has no cached votes, so its fit is the more expensive one.
// See journal/hedged-fits.md.
const (
	hedgeDelayFactor = 2
	minHedgeDelay    = 10 * time.Second
	maxHedgeDelay    = 5 * time.Minute
	// initialHedgeDelay applies until the node has observed a wait.
	initialHedgeDelay = time.Minute
)

// hedgeTimer follows the periods in which readers wait for the model of one table.
type hedgeTimer struct {
	// fixedDelay, if not zero, replaces the computed delay.
	fixedDelay time.Duration
	// waitStart is zero while no reader waits.
	waitStart time.Time
	// usualWait is a decaying maximum, or zero before the first wait has ended.
	usualWait time.Duration
}

// isAwaitedNow reports whether readers of the latest version wait for a fit that can run.
func (p *plan) isAwaitedNow() bool { return p.isAwaited(math.MaxInt64) && !p.isUpgrading }

func (h *hedgeTimer) recordState(isAwaited bool, now time.Time) {
	switch {
	case isAwaited && h.waitStart.IsZero():
		h.waitStart = now
	case !isAwaited && !h.waitStart.IsZero():
		h.usualWait = max(now.Sub(h.waitStart), h.usualWait/2)
		h.waitStart = time.Time{}
	}
}

// recordOwnFit takes the time before this node's fit out of the wait, so that a node which stays slow
// does not raise the delay with each hedge.
func (h *hedgeTimer) recordOwnFit(start time.Time) {
	if !h.waitStart.IsZero() {
		h.waitStart = start
	}
}

func (h *hedgeTimer) isDue(now time.Time) bool {
	delay := initialHedgeDelay
	if h.usualWait > 0 {
		delay = min(max(minHedgeDelay, hedgeDelayFactor*h.usualWait), maxHedgeDelay)
	}
	return !h.waitStart.IsZero() && now.Sub(h.waitStart) >= cmp.Or(h.fixedDelay, delay)
}
