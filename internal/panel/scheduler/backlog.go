package scheduler

import (
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// The limit is shared: a site may have as many pending releases as the limit leaves unused. So one
	// site alone can take half of maxBacklogLimit, which lasts the busiest site 8 minutes at the
	// alliance's peak. minBacklogLimit keeps each of 60 validators busy.
	minBacklogLimit, maxBacklogLimit = 96, 2048
	// reservedBacklog is what a site may have however busy the others are. In an overload, a site that
	// makes more requests than the mean has one.
	reservedBacklog = 8
	// requestDecay is the weight that past requests keep in each backlogInterval.
	requestDecay         = 0.9
	backlogRetryInterval = 500 * time.Millisecond

	// An overload lowers the limit to the verdicts of minTargetLatency, or of queueingFactor times the
	// latency without a queue if that is longer.
	minTargetLatency = 500 * time.Millisecond
	queueingFactor   = 15
	// baseLatencyMemory is about the number of verdicts after which an old minimum is forgotten.
	baseLatencyMemory = 4096
	backlogInterval   = time.Second
	// An overload begins when a backlog of over minOverloadBacklog has grown for overloadIntervalCount
	// intervals, although verdicts were committed in each.
	minOverloadBacklog    = 256
	overloadIntervalCount = 3
)

// Backlog is the leader's only load control: a limit on pending releases. The limit is high, so that
// releases queue while validators are away or slow. It falls when they answer but cannot keep up,
// since a longer queue then only adds delay. See journal/load-control.md.
//
// It has no clock and is not safe for concurrent use.
type Backlog struct {
	siteCounts map[string]int
	totalCount int
	limit      int
	// reservationCounts holds each site's registrations that wait for their commit.
	reservationCounts     map[string]int
	totalReservationCount int
	// requestCounts holds each site's recent requests, whether they were admitted or not.
	requestCounts     map[string]float64
	totalRequestCount float64
	// baseLatency is the shortest recent verdict latency, or zero before the first verdict.
	baseLatency time.Duration
	// growingIntervalCount is the number of consecutive intervals in which the backlog outgrew the verdicts.
	growingIntervalCount int
	interval             backlogStatistics
}

// backlogStatistics covers one backlogInterval.
type backlogStatistics struct {
	startTime                  time.Time
	releaseCount, verdictCount int
	totalLatency               time.Duration
	hasRefusal                 bool
}

// NewBacklog returns an empty backlog.
func NewBacklog() *Backlog {
	return &Backlog{
		siteCounts: map[string]int{}, reservationCounts: map[string]int{}, requestCounts: map[string]float64{},
		limit: maxBacklogLimit,
	}
}

// AddRelease counts a pending release of site.
func (b *Backlog) AddRelease(site string) {
	b.siteCounts[site]++
	b.totalCount++
	b.interval.releaseCount++
}

// RemoveRelease records the verdict on a release of site, which was pending for latency.
func (b *Backlog) RemoveRelease(site string, latency time.Duration) {
	b.siteCounts[site]--
	b.totalCount--
	b.interval.verdictCount++
	b.interval.totalLatency += latency
	if b.baseLatency == 0 || latency < b.baseLatency {
		b.baseLatency = latency
	} else if b.limit == maxBacklogLimit && b.growingIntervalCount == 0 {
		b.baseLatency += (latency - b.baseLatency) / baseLatencyMemory
	}
}

// GetSiteCount returns the number of pending releases of site.
func (b *Backlog) GetSiteCount(site string) int { return b.siteCounts[site] }

// CheckRelease refuses a new release of a site that has more than its share of the limit.
func (b *Backlog) CheckRelease(site string, now time.Time) error {
	if elapsed := now.Sub(b.interval.startTime); elapsed >= backlogInterval {
		b.adjustLimit(elapsed)
		b.decayRequestCounts()
		b.interval = backlogStatistics{startTime: now}
	}
	b.requestCounts[site]++
	b.totalRequestCount++
	if count := b.siteCounts[site]; count >= max(b.getReserve(site), b.limit-b.totalCount) {
		b.interval.hasRefusal = true
		return newBacklogError(site, count)
	}
	return nil
}

func newBacklogError(site string, count int) error {
	return protocol.NewOverloadError(backlogRetryInterval, "%s has %d releases waiting for validators", site, count)
}

// AddReservation counts a registration of site until RemoveReservation, or refuses it. Any number of uploads
// can pass CheckRelease at once. They are already stored, so only maxBacklogLimit applies to them.
func (b *Backlog) AddReservation(site string) error {
	count := b.siteCounts[site] + b.reservationCounts[site]
	if count >= max(reservedBacklog, maxBacklogLimit-b.totalCount-b.totalReservationCount) {
		return newBacklogError(site, count)
	}
	b.reservationCounts[site]++
	b.totalReservationCount++
	return nil
}

// RemoveReservation ends a reservation of site, whatever the outcome of its registration.
func (b *Backlog) RemoveReservation(site string) {
	b.reservationCounts[site]--
	b.totalReservationCount--
}

func (b *Backlog) getReserve(site string) int {
	meanRequestCount := b.totalRequestCount / float64(len(b.requestCounts))
	if b.limit < maxBacklogLimit && b.requestCounts[site] > meanRequestCount {
		return 1
	}
	return reservedBacklog
}

func (b *Backlog) decayRequestCounts() {
	b.totalRequestCount *= requestDecay
	for site := range b.requestCounts {
		b.requestCounts[site] *= requestDecay
	}
}

func (b *Backlog) adjustLimit(elapsed time.Duration) {
	last := b.interval
	// Without verdicts, or after a second without requests, there is no overload.
	if last.verdictCount == 0 || elapsed >= 2*backlogInterval {
		b.growingIntervalCount = 0
		b.limit = maxBacklogLimit
		return
	}
	if last.releaseCount > last.verdictCount+last.verdictCount/10 {
		b.growingIntervalCount++
	} else {
		b.growingIntervalCount = 0
	}
	isGrowing := b.growingIntervalCount >= overloadIntervalCount && b.totalCount > minOverloadBacklog
	// A backlog of stalled panels is no overload: the other verdicts are then quick.
	isSlow := last.totalLatency > time.Duration(last.verdictCount)*minTargetLatency
	targetLatency := max(minTargetLatency, queueingFactor*b.baseLatency)
	targetCount := int(float64(last.verdictCount) * float64(targetLatency) / float64(elapsed))
	switch {
	case isSlow && (isGrowing || last.hasRefusal):
		b.limit = min(max(minBacklogLimit, targetCount), maxBacklogLimit)
	case last.hasRefusal:
		b.limit = min(maxBacklogLimit, b.limit+b.limit/8)
	default:
		b.limit = min(maxBacklogLimit, 2*b.limit)
	}
}
