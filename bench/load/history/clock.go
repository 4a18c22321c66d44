package history

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/transport/rpc"
)

// originSampleCount makes the clocks of one runner's processes agree.
const originSampleCount = 8

// Clock measures one runner's offsets from the start of the run.
type Clock struct {
	runner int
	origin time.Time
}

// NewClock returns a monotonic clock for run, which later changes of the system time do not affect.
func NewClock(run *Run) Clock {
	// time.Now reads the wall clock first, so a preemption within it makes an origin too late.
	origins := make([]time.Time, originSampleCount)
	for index := range origins {
		now := time.Now()
		origins[index] = now.Add(run.StartTime.Sub(now))
	}
	return Clock{run.Runner, slices.MinFunc(origins, time.Time.Compare)}
}

// GetTime returns the current offset.
func (c Clock) GetTime() time.Duration { return time.Since(c.origin) }

// GetDeadline converts an offset to an absolute time.
func (c Clock) GetDeadline(offset time.Duration) time.Time { return c.origin.Add(offset) }

// EndInterval returns the interval from start until now.
func (c Clock) EndInterval(start time.Duration) Interval {
	return Interval{c.runner, start, c.GetTime()}
}

// SleepUntil waits for offset, and returns the context's error if it ends first.
func (c Clock) SleepUntil(ctx context.Context, offset time.Duration) error {
	return rpc.Sleep(ctx, offset-c.GetTime())
}
