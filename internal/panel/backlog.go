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
	// A publisher may have as many releases in progress as the exchange has unused capacity, and
	// always a reserve, which is smallest for the busiest site.
	minReservedBacklog, maxReservedBacklog = 1, 8
	// arrivalTimeout is how long an admitted upload counts as in progress without being registered.
	arrivalTimeout = time.Second

	backlogRetryInterval = 500 * time.Millisecond
)

type arrival struct {
	site          string
	admissionTime time.Time
}

func (s *Scheduler) addToBacklog(p *openPanel) {
	if index := slices.IndexFunc(s.arrivals, func(a arrival) bool { return a.site == p.Manifest.Site }); index >= 0 {
		s.arrivals = slices.Delete(s.arrivals, index, index+1)
	}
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

// AdmitRelease counts a new release of site, or refuses it with a retry time if the site's
// backlog is too long.
func (s *Scheduler) AdmitRelease(site string, now time.Time) error {
	s.arrivals = slices.DeleteFunc(s.arrivals, func(a arrival) bool { return now.Sub(a.admissionTime) > arrivalTimeout })
	backlog := s.backlogs[site]
	releaseCount := len(backlog)
	for _, admitted := range s.arrivals {
		if admitted.site == site {
			releaseCount++
		}
	}
	isStale := len(backlog) >= staleReleaseLimit && now.Sub(backlog[staleReleaseLimit-1].openTime) > staleAge
	unusedCapacity := s.capacity.getCapacity(len(s.validators)) - len(s.panels) - len(s.arrivals)
	if isStale || releaseCount >= max(s.shares.GetLimit(site, minReservedBacklog, maxReservedBacklog), unusedCapacity) {
		s.capacity.lastRefusalTime = now
		return protocol.NewOverloadError(backlogRetryInterval, "%s has %d releases waiting for validators", site, releaseCount)
	}
	s.shares.RecordAdmission(site)
	s.arrivals = append(s.arrivals, arrival{site, now})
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
