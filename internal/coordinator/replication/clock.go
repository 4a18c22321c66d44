package replication

import (
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

const (
	// idleTickCount is the number of ticks between two heartbeats, which an idle replica runs at one wake-up.
	idleTickCount = int(keepaliveInterval / core.TickInterval)
	// minIdleTime is the time without a proposal or a sync from which a replica is idle.
	minIdleTime = time.Second
)

// tickClock times the ticks of a node. It drops those that a paused or starved process misses, so that such a process
// reads its queued heartbeats before it suspects the leader. See journal/idle-cost.md.
type tickClock struct {
	*time.Timer
	// dueCount is the number of ticks that the timer stands for.
	dueCount int
	workTime time.Time
	hasEvent bool
}

func newTickClock() *tickClock {
	return &tickClock{Timer: time.NewTimer(getTickDelay(1)), dueCount: 1, workTime: time.Now()}
}

// getTickDelay returns the time until the next multiple of tickCount ticks on the wall clock.
func getTickDelay(tickCount int) time.Duration {
	interval := time.Duration(tickCount) * core.TickInterval
	return tick.Truncate(interval, interval)
}

// takeTicks returns the ticks that are due, and restarts the timer. Without a message since the last call, it
// returns to single ticks, so no timeout ends late.
func (c *tickClock) takeTicks(hasLeader bool) (dueCount int) {
	dueCount, c.dueCount = c.dueCount, 1
	isAligned := time.Since(time.Now().Truncate(keepaliveInterval)) < core.TickInterval
	if hasLeader && c.hasEvent && isAligned && time.Since(c.workTime) > minIdleTime {
		c.dueCount = idleTickCount
	}
	c.hasEvent = c.hasEvent && !isAligned
	c.Reset(getTickDelay(c.dueCount))
	return dueCount
}

// recordWork returns to single ticks at once.
func (c *tickClock) recordWork() {
	if c.workTime = time.Now(); c.dueCount > 1 {
		c.dueCount = 1
		c.Reset(getTickDelay(1))
	}
}
