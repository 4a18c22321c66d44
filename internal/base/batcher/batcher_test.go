package batcher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestItemsShareATickWithinTheLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 20 * time.Millisecond
		batches := make(chan []int, 8)
		finishFlush := make(chan struct{})
		b := New(
			Config[int]{
				Interval:      interval,
				MaxSize:       10,
				MaxFlushCount: 2,
				Flush: func(ctx context.Context, items []int) {
					batches <- items
					receive(ctx, finishFlush)
				},
			},
		)
		go b.Run(t.Context())
		start := time.Now()
		b.Add(1, 50)
		require.Equal(t, []int{1}, <-batches)
		require.Zero(t, time.Since(start), "an idle batcher adds no delay")

		for item := 2; item <= 4; item++ {
			b.Add(item, 5)
		}
		require.Equal(t, []int{2, 3}, <-batches)
		require.Equal(t, interval, time.Since(start))

		time.Sleep(time.Second)
		require.Empty(t, batches, "two flushes are in progress")
		b.Add(5, 1)
		finishFlush <- struct{}{}
		require.Equal(t, []int{4, 5}, <-batches)
	})
}

func TestAPauseAllowsABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 20 * time.Millisecond
		flushTimes := make(chan time.Time)
		b := New(Config[int]{
			Interval: interval, BurstCount: 2, MaxSize: 10, MaxFlushCount: 1,
			Flush: func(context.Context, []int) { flushTimes <- time.Now() },
		})
		go b.Run(t.Context())
		for range 2 {
			start := time.Now()
			for _, expected := range []time.Duration{0, 0, 0, interval, 2 * interval} {
				b.Add(1, 1)
				require.Equal(t, expected, (<-flushTimes).Sub(start))
			}
			time.Sleep(time.Minute)
		}
	})
}
