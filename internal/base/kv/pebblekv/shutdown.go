package pebblekv

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const shutdownCheckInterval = time.Second

// processBlockedCount is the number of calls that wait for the disk, on every RetryingFS.
var processBlockedCount atomic.Int32

// RunInterruptibly returns the result of run, which must stop when ctx ends. Pebble cannot cancel a write,
// so if one still waits for the disk then, run is abandoned, and the caller must exit the process. Like a
// crash, that loses no synced write.
func RunInterruptibly(ctx context.Context, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(shutdownCheckInterval):
			if ctx.Err() != nil && processBlockedCount.Load() > 0 {
				return errors.New("stopped without closing the database, because the disk is full or failing; " +
					"nothing acknowledged is lost")
			}
		}
	}
}
