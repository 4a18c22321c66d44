package rpc

import (
	"context"
	"time"
)

const (
	minPollInterval = 50 * time.Millisecond
	maxPollInterval = time.Second
)

// PollUntil calls isDone until it returns true or timeout has passed, and returns its last result.
// The error is that of ctx.
func PollUntil(ctx context.Context, timeout time.Duration, isDone func() bool) (bool, error) {
	for start := time.Now(); !isDone(); {
		if time.Since(start) >= timeout {
			return false, nil
		}
		// Backing off keeps many waiters from loading the leader, and adds at most 5% to the wait.
		if err := Sleep(ctx, min(max(minPollInterval, time.Since(start)/20), maxPollInterval)); err != nil {
			return false, err
		}
	}
	return true, nil
}
