// Package tick aligns periodic work to multiples of its interval on the wall clock. Waking an idle process costs far
// more than a poll or a ping, so the loops of a process, and the pings that it gets, should share their wake-ups.
// See journal/idle-cost.md.
package tick

import (
	"context"
	"time"
)

// maxAlignedInterval keeps rare work, which may be heavy, from starting on every machine at once.
const maxAlignedInterval = 3 * time.Second

// GetDelay returns the time until the first multiple of interval that is at least half an interval away.
func GetDelay(interval time.Duration) time.Duration {
	if interval <= 0 || interval > maxAlignedInterval {
		return interval
	}
	return time.Until(time.Now().Round(interval).Add(interval))
}

// Truncate shortens timeout, which is at least interval, so that it ends at a multiple of interval.
func Truncate(timeout, interval time.Duration) time.Duration {
	return time.Until(time.Now().Add(timeout).Truncate(interval))
}

// After is time.After with the delay of GetDelay.
func After(interval time.Duration) <-chan time.Time { return time.After(GetDelay(interval)) }

// Wait waits for After, and returns the context's error if it ends first.
func Wait(ctx context.Context, interval time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-After(interval):
		return nil
	}
}
