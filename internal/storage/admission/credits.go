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
	// Uploads start in the order of their arrival, deferred by deferralPerLoad for each unit that their site already
	// holds or awaits. A site with a long queue thus waits alone, and one with a short queue is not starved.
	deferralPerLoad = 150 * time.Millisecond / minUploadLoad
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
	sizeClass          int
	granted            chan struct{}
	dueTime, grantTime time.Time
}

// creditPool belongs to a Controller, whose mutex guards it.
type creditPool struct {
	limit    float64
	usedLoad int
	// siteLoads includes the waiting credits.
	siteLoads map[string]int
	// waiting is ordered by arrival.
	waiting []*credit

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
	return creditPool{limit: initialCreditLimit, siteLoads: map[string]int{}}
}

// acquireCredit fails only if ctx ends first.
func (c *Controller) acquireCredit(ctx context.Context, site string, size int64) (*credit, error) {
	requested := &credit{
		site: site, load: computeUploadLoad(size), sizeClass: bits.Len64(uint64(size)), granted: make(chan struct{}),
	}
	c.mutex.Lock()
	requested.dueTime = time.Now().Add(time.Duration(c.credits.siteLoads[site]) * deferralPerLoad)
	c.credits.siteLoads[site] += requested.load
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
	p.siteLoads[returned.site] -= returned.load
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
	p.grantCredits()
}

func (p *creditPool) grantCredits() {
	for len(p.waiting) > 0 && float64(p.usedLoad) < cmp.Or(p.drainLimit, p.limit) {
		next := slices.MinFunc(p.waiting, func(a, b *credit) int { return a.dueTime.Compare(b.dueTime) })
		index := slices.Index(p.waiting, next)
		p.waiting = slices.Delete(p.waiting, index, index+1)
		p.usedLoad += next.load
		next.grantTime = time.Now()
		close(next.granted)
	}
	if len(p.waiting) > 0 {
		p.congestionTime = time.Now()
	}
}

// adjustLimit scales the limit, within one round trip, by about the ratio of the target latency to the actual one.
func (p *creditPool) adjustLimit(finished *credit, targetDelay time.Duration) {
	latency := time.Since(finished.grantTime)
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
