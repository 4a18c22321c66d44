package agent

import (
	"sync"
	"time"
)

const (
	// burstDuration is how long the exchange's refusals are absorbed by queueing.
	burstDuration = 3 * time.Second
	// overloadEndGap is the time without a refusal that ends an overload. It exceeds the retry
	// times of the storage nodes and the coordinator.
	overloadEndGap = 1500 * time.Millisecond
)

// overloadDetector distinguishes a burst, which a queue absorbs, from a sustained overload, in
// which a queue only adds delay. An outage is neither, because it causes no refusal.
type overloadDetector struct {
	mutex                             sync.Mutex
	firstRefusalTime, lastRefusalTime time.Time
}

func (d *overloadDetector) recordRefusal(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now.Sub(d.lastRefusalTime) > overloadEndGap {
		d.firstRefusalTime = now
	}
	d.lastRefusalTime = now
}

func (d *overloadDetector) isSustained(now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return now.Sub(d.lastRefusalTime) <= overloadEndGap && d.lastRefusalTime.Sub(d.firstRefusalTime) >= burstDuration
}
