package panel

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// priorityStep defers a release, in validators' queues, for each earlier pending release of
	// its publisher. Under overload, only the busiest publishers thus see their backlog age.
	priorityStep = staleAge
	// A publisher is refused while staleReleaseLimit of its releases are older than staleAge.
	staleReleaseLimit = 4
	staleAge          = 4 * time.Second
	// A publisher may have as many pending releases as the exchange has unused capacity, and always
	// reservedBacklog. Busy sites thus converge on equal shares, and validators' queues stay short.
	reservedBacklog = 4

	backlogRetryInterval = 500 * time.Millisecond
)

func (s *Scheduler) addToBacklog(p *openPanel) {
	backlog := s.backlogs[p.Manifest.Site]
	p.priority = p.openTime.Add(priorityStep * time.Duration(min(len(backlog), staleReleaseLimit)))
	s.backlogs[p.Manifest.Site] = append(backlog, p)
}

func (s *Scheduler) removeFromBacklog(p *openPanel, now time.Time) {
	if p.priority.Equal(p.openTime) && !p.Manifest.IsCalibration {
		s.capacity.recordLatency(p.workload, now.Sub(p.openTime), now)
	}
	s.backlogs[p.Manifest.Site] = slices.DeleteFunc(s.backlogs[p.Manifest.Site], func(other *openPanel) bool { return other == p })
}

// CheckAdmission refuses a new release of site, with a retry time, if its backlog is too long.
func (s *Scheduler) CheckAdmission(site string, now time.Time) error {
	backlog := s.backlogs[site]
	isStale := len(backlog) >= staleReleaseLimit && now.Sub(backlog[staleReleaseLimit-1].openTime) > staleAge
	unusedCapacity := s.capacity.getCapacity(len(s.validators)) - len(s.panels)
	if isStale || len(backlog) >= max(reservedBacklog, unusedCapacity) {
		s.capacity.lastRefusalTime = now
		return protocol.NewOverloadError(backlogRetryInterval, "%s has %d releases waiting for validators", site, len(backlog))
	}
	return nil
}

// GetBacklog returns the number of pending releases of site and the age of the oldest.
func (s *Scheduler) GetBacklog(site string, now time.Time) (pendingCount int, oldestAge time.Duration) {
	backlog := s.backlogs[site]
	if len(backlog) == 0 {
		return 0, 0
	}
	return len(backlog), max(0, now.Sub(time.UnixMilli(backlog[0].TimeMs)))
}
