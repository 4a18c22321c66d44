// Package periodic runs the background loops of a storage node.
package periodic

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/tick"
)

// Run calls step after each interval, until ctx ends. It logs a failure at most
// every ten seconds.
func Run(ctx context.Context, taskName string, interval time.Duration, step func(context.Context) error) {
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	for tick.Wait(ctx, interval) == nil {
		if err := step(ctx); err != nil && ctx.Err() == nil {
			logLimit.Do(func() { slog.Warn(taskName+" failed and will be retried", "error", err) })
		}
	}
}

// RunAll runs tasks concurrently, and returns when all have.
func RunAll(ctx context.Context, tasks ...func(context.Context)) {
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	group.Wait()
}
