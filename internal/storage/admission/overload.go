package admission

import "time"

const (
	// A backlog is a series of waits of minBacklogWait, without a gap of maxBacklogGap. By that time a site has asked two
	// more nodes, so one slow node has none. After overloadDelay it is an overload, which waits of slowDownWait prolong.
	minBacklogWait = 200 * time.Millisecond
	maxBacklogGap  = 500 * time.Millisecond
	overloadDelay  = 2 * time.Second
	// Sites that have slowed down leave gaps, so a backlog within relapsePeriod of an overload continues it.
	relapsePeriod = 5 * time.Second
	// An upload that waits minStallDuration in which the node registers none reveals an outage. The backlog of an
	// outage, or of a failed peer, is no overload until recoveryPeriod after it.
	minStallDuration = 600 * time.Millisecond
	recoveryPeriod   = 5 * time.Second
)

// overloadDetector tells a lasting overload from a burst, and from the backlog of a fault.
type overloadDetector struct {
	backlogStartTime, lastBacklogTime, overloadTime time.Time
	registrationTime, faultTime                     time.Time
}

func (d *overloadDetector) recordWait(now time.Time, wait time.Duration) {
	if wait < slowDownWait || (wait < minBacklogWait && !d.isOverloaded(now)) {
		return
	}
	if !d.hasBacklog(now) && now.Sub(d.overloadTime) >= relapsePeriod {
		d.backlogStartTime = now
	}
	if d.lastBacklogTime = now; d.isOverloaded(now) {
		d.overloadTime = now
	}
}

func (d *overloadDetector) recordRegistration(now, grantTime time.Time, hasFailedPeer bool) {
	if hasFailedPeer || min(now.Sub(d.registrationTime), now.Sub(grantTime)) >= minStallDuration {
		d.faultTime = now
	}
	d.registrationTime = now
}

func (d *overloadDetector) hasBacklog(now time.Time) bool {
	return now.Sub(d.lastBacklogTime) < maxBacklogGap
}

func (d *overloadDetector) isRecovering(now time.Time) bool {
	return now.Sub(d.faultTime) < recoveryPeriod || now.Sub(d.registrationTime) >= minStallDuration
}

func (d *overloadDetector) isOverloaded(now time.Time) bool {
	return d.hasBacklog(now) && now.Sub(d.backlogStartTime) >= overloadDelay && !d.isRecovering(now)
}
