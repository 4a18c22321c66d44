package admission

import "time"

const (
	// A node is overloaded once the mean wait for its credits has stayed above minOverloadWait for overloadDelay.
	minOverloadWait = 20 * time.Millisecond
	overloadDelay   = 2 * time.Second
	// waitTimeConstant is the time that the mean covers.
	waitTimeConstant = time.Second
	// An upload that ends minStallDuration without a registration reveals an outage. Its backlog is no overload for
	// recoveryPeriod.
	minStallDuration = 300 * time.Millisecond
	recoveryPeriod   = 5 * time.Second
)

// overloadDetector tells a lasting overload from a burst, and from the backlog of an outage.
type overloadDetector struct {
	meanWait         time.Duration
	registrationTime time.Time
	// startTime is when the waits begin to count as an overload, unless they fall before.
	startTime time.Time
}

func (d *overloadDetector) recordRegistration(admitTime time.Time, creditWait time.Duration) {
	now := time.Now()
	gap := now.Sub(d.registrationTime)
	d.registrationTime = now
	d.meanWait += time.Duration(float64(creditWait-d.meanWait) * min(1, float64(gap)/float64(waitTimeConstant)))
	if min(gap, now.Sub(admitTime)) >= minStallDuration {
		d.startTime = now.Add(recoveryPeriod)
	} else if startTime := now.Add(overloadDelay); d.meanWait < minOverloadWait && startTime.After(d.startTime) {
		d.startTime = startTime
	}
}

func (c *Controller) recordRegistration(upload *Upload) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.overload.recordRegistration(upload.admitTime, upload.creditWait)
}

// IsOverloaded reports, after a registration, whether sites have for some time sent more than this node completes.
func (c *Controller) IsOverloaded() bool {
	if c.HasFailedPeer() {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.overload.meanWait >= minOverloadWait && time.Now().After(c.overload.startTime)
}
