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

	// In a sustained overload, each refusal lowers the limit on publishes in progress by one, and
	// each acknowledgement raises it by limitIncrement. A refused upload costs a new connection.
	minOverloadLimit, maxOverloadLimit = 2, 12
	limitIncrement                     = 0.2
)

// overloadDetector distinguishes a burst, which a queue absorbs, from a sustained overload, in
// which a queue only adds delay. An outage is neither, because it causes no refusal.
type overloadDetector struct {
	mutex                             sync.Mutex
	firstRefusalTime, lastRefusalTime time.Time
	limit                             float64
}

func (d *overloadDetector) recordRefusal(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now.Sub(d.lastRefusalTime) > overloadEndGap {
		d.firstRefusalTime, d.limit = now, maxOverloadLimit
	}
	d.lastRefusalTime, d.limit = now, max(minOverloadLimit, d.limit-1)
}

func (d *overloadDetector) recordAcknowledgement() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.limit = min(maxOverloadLimit, d.limit+limitIncrement)
}

func (d *overloadDetector) exceedsLimit(activeCount int64, now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isSustained := now.Sub(d.lastRefusalTime) <= overloadEndGap && d.lastRefusalTime.Sub(d.firstRefusalTime) >= burstDuration
	return isSustained && float64(activeCount) > d.limit
}
