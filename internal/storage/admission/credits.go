package admission

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"
)

// An upload holds credits from its last byte until its registration is committed. That path crosses this node's
// processors, every node's disk and the ledger, so its latency above the recent minimum is the queue delay of
// whichever is the bottleneck. The node grants as many credits as keep that delay at its target. Scores need none,
// and so never wait behind more than that. See journal/credits.md.

const (
	targetQueueDelay = 100 * time.Millisecond
	// faultQueueDelay replaces it while a storage node is down. The backlog then spreads over
	// all sites, and does not pile up at the busiest until that refuses.
	faultQueueDelay = 4 * targetQueueDelay
	// The limits are in the units of an upload's load.
	minCreditLimit     = 8 * minUploadLoad
	initialCreditLimit = 48 * minUploadLoad
	maxCreditLimit     = 512 * minUploadLoad
	// additiveIncrease, for each round trip, makes the nodes that share a bottleneck converge to equal limits.
	additiveIncrease = 2 * minUploadLoad
	// maxDecrease is the part of the limit that one round trip can remove, however long an election made it.
	maxDecrease = 0.5
	// The base latency is the minimum of the current and the previous basePeriod.
	basePeriod = 5 * time.Second
	// minDrainShare is the least part of the limit that remains at the start of a period.
	minDrainShare = 0.25
	// A node has no spare capacity for congestionPeriod after an upload has waited, or the mean queue delay has
	// reached its target.
	congestionPeriod = time.Second
	// queueDelayDivisor is the inverse of a sample's weight in the mean.
	queueDelayDivisor = 16
)

// credit is one upload's share of the limit.
type credit struct {
	site string
	load int
	// sizeClass groups the uploads that have about the same base latency.
	sizeClass              int
	granted                chan struct{}
	arrivalTime, grantTime time.Time
	excludedDelay          time.Duration
}

// creditPool belongs to a Controller, whose mutex guards it.
type creditPool struct {
	limit     float64
	usedLoad  int
	siteLoads map[string]int
	// waiting is ordered by arrival.
	waiting []*credit
	// grantTimes holds the time of each site's latest grant.
	grantTimes map[string]time.Time

	// minLatencies maps each size class to its minimum in the period from periodStart, and in the one before.
	minLatencies [2]map[int]time.Duration
	periodStart  time.Time
	// drainLimit, unless it is zero, replaces limit until an upload that started after drainTime has ended.
	drainLimit     float64
	drainTime      time.Time
	meanQueueDelay time.Duration
	congestionTime time.Time
}

func newCreditPool() creditPool {
	return creditPool{limit: initialCreditLimit, siteLoads: map[string]int{}, grantTimes: map[string]time.Time{}}
}

// acquireCredit fails only if ctx ends first.
func (c *Controller) acquireCredit(ctx context.Context, site string, size int64) (*credit, error) {
	requested := &credit{
		site: site, load: computeUploadLoad(size), sizeClass: bits.Len64(uint64(size)), granted: make(chan struct{}),
		arrivalTime: time.Now(),
	}
	c.mutex.Lock()
	c.credits.waiting = append(c.credits.waiting, requested)
	c.credits.grantCredits()
	c.mutex.Unlock()
	select {
	case <-requested.granted:
		return requested, nil
	case <-ctx.Done():
		c.returnCredit(requested, false)
		return nil, ctx.Err()
	}
}

// returnCredit also withdraws a credit that is still waiting. Only a registered upload has crossed the whole path.
func (c *Controller) returnCredit(returned *credit, isRegistered bool) {
	hasFailedPeer := isRegistered && c.HasFailedPeer()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := &c.credits
	if returned.grantTime.IsZero() {
		p.waiting = slices.DeleteFunc(p.waiting, func(other *credit) bool { return other == returned })
		return
	}
	if isRegistered {
		targetDelay := targetQueueDelay
		if hasFailedPeer {
			targetDelay = faultQueueDelay
		}
		p.adjustLimit(returned, targetDelay)
	}
	if returned.grantTime.After(p.drainTime) {
		p.drainLimit = 0
	}
	p.usedLoad -= returned.load
	p.siteLoads[returned.site] -= returned.load
	p.grantCredits()
}

// getTurnTime returns when waiting became its site's next upload, at the earliest.
func (p *creditPool) getTurnTime(waiting *credit) time.Time {
	if grantTime := p.grantTimes[waiting.site]; grantTime.After(waiting.arrivalTime) {
		return grantTime
	}
	return waiting.arrivalTime
}

// grantCredits prefers the site with the fewest credits, and then the one that has waited longest for its turn.
func (p *creditPool) grantCredits() {
	for len(p.waiting) > 0 && float64(p.usedLoad) < cmp.Or(p.drainLimit, p.limit) {
		next := slices.MinFunc(p.waiting, func(a, b *credit) int {
			return cmp.Or(
				cmp.Compare(p.siteLoads[a.site], p.siteLoads[b.site]),
				p.getTurnTime(a).Compare(p.getTurnTime(b)),
			)
		})
		index := slices.Index(p.waiting, next)
		p.waiting = slices.Delete(p.waiting, index, index+1)
		p.usedLoad += next.load
		p.siteLoads[next.site] += next.load
		next.grantTime = time.Now()
		p.grantTimes[next.site] = next.grantTime
		close(next.granted)
	}
	if len(p.waiting) > 0 {
		p.congestionTime = time.Now()
	}
}

// adjustLimit scales the limit, within one round trip, by about the ratio of the target latency to the actual one.
func (p *creditPool) adjustLimit(finished *credit, targetDelay time.Duration) {
	latency := time.Since(finished.grantTime) - finished.excludedDelay
	baseLatency := p.updateBaseLatency(finished.sizeClass, latency)
	queueDelay := latency - baseLatency
	p.meanQueueDelay += (min(queueDelay, 4*targetQueueDelay) - p.meanQueueDelay) / queueDelayDivisor
	if p.meanQueueDelay >= targetQueueDelay {
		p.congestionTime = time.Now()
	}
	if p.drainLimit > 0 {
		return
	}
	step := float64(targetDelay-queueDelay) / float64(baseLatency+targetDelay)
	step = max(step+additiveIncrease/p.limit, -maxDecrease)
	// A limit that is not in use has not been shown to be safe.
	if step < 0 || p.limit < max(initialCreditLimit, 2*float64(p.usedLoad)) {
		p.limit = min(max(p.limit+step*float64(finished.load), minCreditLimit), maxCreditLimit)
	}
}

func (p *creditPool) updateBaseLatency(sizeClass int, latency time.Duration) time.Duration {
	// Periods follow the wall clock, so the nodes drain a shared queue together. Otherwise a standing
	// queue would enter the minimum, and grow by the target in each period. A long path, whose queue is a
	// smaller part of its latency, keeps more of its limit.
	if start := time.Now().Truncate(basePeriod); !start.Equal(p.periodStart) {
		p.periodStart = start
		p.minLatencies = [2]map[int]time.Duration{{}, p.minLatencies[0]}
		if len(p.waiting) > 0 {
			baseLatency := cmp.Or(p.minLatencies[1][sizeClass], latency)
			baseShare := float64(baseLatency) / float64(baseLatency+targetQueueDelay)
			p.drainLimit = p.limit * max(minDrainShare, baseShare*baseShare)
			p.drainTime = time.Now()
		}
	}
	if current, exists := p.minLatencies[0][sizeClass]; exists {
		latency = min(latency, current)
	}
	p.minLatencies[0][sizeClass] = latency
	if previous, exists := p.minLatencies[1][sizeClass]; exists {
		return min(latency, previous)
	}
	return latency
}

// IsCongested reports whether uploads have lately queued, at this node or further along their path.
func (c *Controller) IsCongested() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.credits.waiting) > 0 || time.Since(c.credits.congestionTime) < congestionPeriod
}
