package fitter

import (
	"cmp"
	"time"
)

// A fit for which readers or new generators wait also starts at the next node after hedgeDelayFactor times the usual
// wait, within these bounds. See journal/hedged-fits.md.
const (
	hedgeDelayFactor = 2
	minHedgeDelay    = 10 * time.Second
	maxHedgeDelay    = 5 * time.Minute
	// initialHedgeDelay applies until the node has observed a wait.
	initialHedgeDelay = time.Minute
	// warmHedgeDelay applies to readers' waits at a node that has the votes, and so only combines them.
	warmHedgeDelay = 5 * time.Second
)

// hedgeTimer follows the periods in which readers, or new generators, wait for the model of one table.
type hedgeTimer struct {
	// fixedDelay, if not zero, replaces the computed delay.
	fixedDelay time.Duration
	// waitStart is zero while nothing waits.
	waitStart time.Time
	// usualWait is a decaying maximum, or zero before the first wait has ended.
	usualWait time.Duration
}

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
	return h.hasWaited(delay, now)
}

func (h *hedgeTimer) hasWaited(delay time.Duration, now time.Time) bool {
	return !h.waitStart.IsZero() && now.Sub(h.waitStart) >= cmp.Or(h.fixedDelay, delay)
}
