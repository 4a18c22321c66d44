// Package ratemeter estimates the recent rate of a site's uploads, in the same way at the site and at a storage node.
package ratemeter

import (
	"math"
	"time"
)

const (
	// TimeConstant is the period that a low rate covers.
	TimeConstant = 10 * time.Second
	// eventCount is the number of events that a high rate covers, so that it falls within seconds.
	eventCount = 48
)

// Meter has a rate of zero at first. It is not safe for concurrent use.
type Meter struct {
	rate       float64
	updateTime time.Time
}

// GetRate returns the weight a second.
func (m *Meter) GetRate(now time.Time) float64 {
	// This solves dr/dt = -r/TimeConstant - r²/eventCount.
	decay := math.Exp(-float64(now.Sub(m.updateTime)) / float64(TimeConstant))
	return m.rate * decay / (1 + m.rate*(1-decay)*TimeConstant.Seconds()/eventCount)
}

// AddUpload counts an upload of size bytes once for each MiB, and at least once.
func (m *Meter) AddUpload(now time.Time, size int64) {
	m.rate, m.updateTime = m.GetRate(now), now
	m.rate += max(1, float64(size)/(1<<20)) * (1/TimeConstant.Seconds() + m.rate/eventCount)
}
