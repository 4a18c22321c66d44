package admission

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/ratemeter"
	"cirrus.example/cirrus/internal/protocol"
)

// An upload waits only before its body, for a permit. Until then it costs the node nothing, and its site can take a
// permit of another node instead. See journal/permits.md.

const (
	// The storing limit covers an upload from its permit until its shards are durable, and follows the time from its
	// last byte. It finds the capacity of the processors and disks.
	targetStoringLatency              = 250 * time.Millisecond
	minStoringLimit, idleStoringLimit = 12, 24
	// These apply on contended processors. More uploads add no throughput there, and delay every other process, which may
	// be the leader.
	contendedStoringLatency, minContendedStoringLimit = 50 * time.Millisecond, 4
	// The ledger limit lasts until the registration, and follows the commit alone. It is generous while commits
	// are prompt, so that the node keeps storing during an election.
	targetCommitLatency             = 450 * time.Millisecond
	minLedgerLimit, idleLedgerLimit = 32, 128
	// Between regions, the targets grow by these multiples of the round trip. Shard writes take two without any queue,
	// and more when a lost region makes the shards larger. maxRoundTrip bounds the effect of a slow handshake.
	storingRoundTripCount, commitRoundTripCount = 5, 2
	minRoundTrip, maxRoundTrip                  = 10 * time.Millisecond, 150 * time.Millisecond
	// transferTimeout ends the counting of a body that has not arrived, so that slow senders cannot occupy the limits.
	transferTimeout = 250 * time.Millisecond

	// A site with under quietShare of the mean rate may exceed the limits by quietHeadroom.
	quietShare, quietHeadroom = 0.5, 16
	// A site is over its share from overShareFactor of the estimated fair share, but never below minShareRate.
	overShareFactor, minShareRate = 0.9, 0.25
	// An upload that fewer than minOvertakeCount others have passed waits for a pause of the node, not for its rate.
	minOvertakeCount = 8
	// rateWeight is that of a permit in the mean rate.
	rateWeight = 1.0 / 64
	// maxDeclaredRate bounds what a false one can add to the means.
	maxDeclaredRate = 500
	// chanceRate is the part of a site's rate at one node that chance explains.
	chanceRate = 0.5

	// Permits follow the order of arrival, unless that has kept an upload waiting for maxArrivalOrderWait.
	maxArrivalOrderWait = 200 * time.Millisecond
	// In an overload, a site over its share is told to slow down after slowDownWait, and refused after refusalWait.
	// Any other site then goes first.
	slowDownWait = 100 * time.Millisecond
	refusalWait  = 250 * time.Millisecond
	// maxDeferredCount keeps that from replacing the order of rates while a backlog drains.
	maxDeferredCount = 4
	// While the ledger commits, a site with maxSiteStoredCount uploads in StageStored gets no permit. The inspection window
	// bounds its concurrent registrations, so more would only queue.
	maxSiteStoredCount, maxCommitGap = 6, 250 * time.Millisecond
	// One permit of lateGrantInterval goes to a late upload even if others wait, so that an overload starves none.
	lateGrantInterval = 16
	// maxSiteWaitingCount is twice the window of an honest site.
	maxSiteWaitingCount = 64
	// Background work yields for congestionPeriod after an upload has waited for queueCheckInterval.
	congestionPeriod   = time.Second
	queueCheckInterval = 25 * time.Millisecond
)

// PermitRequest describes an upload whose body has not been read.
type PermitRequest struct {
	Site string
	// Size is that of the decoded batch.
	Size, BodySize int64
	// DeclaredRate is from protocol.RateHeader. A site without one would only retry, so it waits in an overload.
	DeclaredRate    float64
	HasDeclaredRate bool
	// IsLate is from protocol.LateHeader. Such an upload gets the capacity that the others leave, so it neither shows an
	// overload nor counts toward its site's share.
	IsLate bool
}

// Stage is how far an upload with a permit has come.
type Stage int

const (
	stageWaiting Stage = iota
	stageTransferring
	// stageSlowTransfer counts toward no limit.
	stageSlowTransfer
	// StageStoring starts with the last byte. It uses the storage nodes' processors, links and disks.
	StageStoring
	// StageStored waits for the site's own earlier uploads, which says nothing about the node's load.
	StageStored
	// StageRegistering waits for the ledger.
	StageRegistering
	// StageRegistered and StageFailed return the permit.
	StageRegistered
	StageFailed
)

// Permit lets a site send one body. The caller must enter StageRegistered or StageFailed. It is not safe for
// concurrent use.
type Permit struct {
	controller *Controller
	request    PermitRequest
	weight     float64
	// outcome receives nil, or the refusal.
	outcome  chan error
	transfer *Transfer

	// The controller's mutex guards the following.
	site                              *siteLoad
	stage                             Stage
	arrivalTime, grantTime, stageTime time.Time
	// rate is the site's, over all nodes, at the arrival.
	rate           float64
	shouldSlowDown bool
	// arrivalGrantCount is the queue's grantCount at the arrival.
	arrivalGrantCount int
	arrivalIndex      uint64
	// recentElement is nil once the permit is overdue; see waitingPermits.
	recentElement *list.Element
}

type siteLoad struct {
	meter, lateMeter ratemeter.Meter
	waiting          map[*Permit]struct{}
	storedCount      int
}

// permitQueue belongs to a Controller, whose mutex guards it.
type permitQueue struct {
	storing, ledger concurrencyLimit
	waiting         *waitingPermits
	// transferring is ordered by grant, and bounded by the limits.
	transferring []*Permit
	sites        map[string]*siteLoad
	// The means are over the recent permits.
	meanRate, meanSquaredRate float64
	overload                  overloadDetector
	// grantCount leaves out the late uploads. lateGrantIndex is its value at the last of them.
	grantCount, lateGrantIndex int
	congestionTime             time.Time
	isCheckScheduled           bool
}

func newPermitQueue() permitQueue {
	return permitQueue{
		storing: newConcurrencyLimit(targetStoringLatency, minStoringLimit, idleStoringLimit),
		ledger:  newConcurrencyLimit(targetCommitLatency, minLedgerLimit, idleLedgerLimit),
		sites:   map[string]*siteLoad{},
		waiting: newWaitingPermits(),
	}
}

// WaitForPermit fails if ctx ends first, or with protocol.CodeOverloaded.
func (c *Controller) WaitForPermit(ctx context.Context, request PermitRequest) (*Permit, error) {
	permit := &Permit{
		controller: c, request: request, weight: float64(computeUploadLoad(request.Size)) / minUploadLoad,
		outcome: make(chan error, 1), arrivalTime: time.Now(),
	}
	c.addPermit(permit, c.CountNodes())
	select {
	case err := <-permit.outcome:
		return permit, err
	case <-ctx.Done():
		permit.EnterStage(StageFailed)
		return permit, protocol.NewError(protocol.CodeUnavailable, "the upload ended before its body: %v", ctx.Err())
	}
}

func (c *Controller) addPermit(permit *Permit, nodeCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q, now := &c.permits, permit.arrivalTime
	if permit.site = q.sites[permit.request.Site]; permit.site == nil {
		permit.site = &siteLoad{waiting: map[*Permit]struct{}{}}
		q.sites[permit.request.Site] = permit.site
	}
	// A site that understates its rate gains at most a factor of two.
	observedRate := (permit.site.meter.GetRate(now) - chanceRate) * max(1, float64(nodeCount)/2)
	permit.rate = max(min(permit.request.DeclaredRate, maxDeclaredRate), observedRate, 0)
	if permit.request.IsLate {
		permit.rate = permit.site.lateMeter.GetRate(now)
	}
	permit.arrivalGrantCount = q.grantCount
	q.waiting.addPermit(permit)
	if len(permit.site.waiting) > maxSiteWaitingCount {
		c.refusePermit(permit, newCapacityError(permit.request.Site))
	}
	c.updatePermits(now)
}

func (c *Controller) refusePermit(permit *Permit, refusal error) {
	c.refusalCount++
	c.permits.setStage(permit, StageFailed, time.Now())
	permit.outcome <- refusal
}

// updatePermits grants the permits that fit, and runs again while any is waiting.
func (c *Controller) updatePermits(now time.Time) {
	q := &c.permits
	for len(q.transferring) > 0 && now.Sub(q.transferring[0].grantTime) >= transferTimeout {
		q.setStage(q.transferring[0], stageSlowTransfer, now)
	}
	for next := q.chooseNext(now); next != nil; next = q.chooseNext(now) {
		q.recordGrant(next, now)
		q.setStage(next, stageTransferring, now)
		next.outcome <- nil
	}
	if q.waiting.isEmpty() || q.isCheckScheduled {
		return
	}
	q.isCheckScheduled = true
	time.AfterFunc(queueCheckInterval, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		q.isCheckScheduled = false
		c.refuseExcess(time.Now())
		c.updatePermits(time.Now())
	})
}

func (q *permitQueue) recordGrant(permit *Permit, now time.Time) {
	if permit.grantTime = now; permit.request.IsLate {
		q.lateGrantIndex = q.grantCount
		permit.site.lateMeter.AddUpload(now, permit.request.BodySize)
		return
	}
	permit.shouldSlowDown = permit.GetWait() >= slowDownWait && q.isOverShare(permit) && q.overload.isOverloaded(now)
	q.grantCount++
	permit.site.meter.AddUpload(now, permit.request.BodySize)
	q.meanRate += (permit.rate - q.meanRate) * rateWeight
	q.meanSquaredRate += (permit.rate*permit.rate - q.meanSquaredRate) * rateWeight
}

func (c *Controller) refuseExcess(now time.Time) {
	q := &c.permits
	if !q.waiting.isEmpty() {
		q.congestionTime = now
	}
	if q.waiting.all.byArrival.Len() > 0 {
		q.overload.recordWait(now, now.Sub(q.waiting.all.byArrival.items[0].arrivalTime))
	}
	if !q.overload.isOverloaded(now) {
		return
	}
	// This is the only scan. It runs once in a queueCheckInterval, however many uploads arrive.
	q.waiting.markOverdue(now)
	for _, permit := range slices.Clone(q.waiting.all.overdueByRate.items) {
		if permit.request.HasDeclaredRate && q.isOverShare(permit) {
			refusal := protocol.NewOverloadError(time.Second,
				"the exchange is overloaded, and %s publishes more than its share", permit.request.Site)
			refusal.IsOverShare = true
			c.refusePermit(permit, refusal)
		}
	}
}

// hasHighRate uses the rate-weighted mean of the rates. In an overload that is a little below the highest rate that gets
// permits, which is the fair share.
func (q *permitQueue) hasHighRate(permit *Permit) bool {
	return permit.rate >= minShareRate && permit.rate*q.meanRate >= overShareFactor*q.meanSquaredRate
}

func (q *permitQueue) isOverShare(permit *Permit) bool {
	return q.grantCount-permit.arrivalGrantCount >= minOvertakeCount && q.hasHighRate(permit)
}

func (q *permitQueue) hasRoom(headroom float64) bool {
	return q.storing.hasRoom(headroom) && q.ledger.hasRoom(headroom)
}

// chooseNext returns nil if no permit can be granted. The order of arrival gives a burst or the backlog of a fault the
// shortest tail. The order of rates gives an overload max-min fair shares.
func (q *permitQueue) chooseNext(now time.Time) *Permit {
	eligible := q.waiting.all
	if now.Sub(q.overload.registrationTime) < maxCommitGap {
		eligible = q.waiting.unblocked
	}
	isLateDue := eligible.byArrival.Len() == 0 || q.grantCount-q.lateGrantIndex >= lateGrantInterval-1
	if isLateDue && q.waiting.late.Len() > 0 && q.hasRoom(0) {
		return q.waiting.late.items[0]
	}
	if eligible.byArrival.Len() == 0 || !q.hasRoom(quietHeadroom) {
		return nil
	}
	quietest, oldest := eligible.byRate.items[0], eligible.byArrival.items[0]
	switch {
	case quietest.rate < quietShare*q.meanRate:
		return quietest
	case !q.hasRoom(0):
		return nil
	case q.overload.isOverloaded(now),
		now.Sub(oldest.arrivalTime) >= maxArrivalOrderWait && !q.overload.isRecovering(now):
		return cmp.Or(q.findDeferred(eligible, now), quietest)
	}
	return oldest
}

// findDeferred returns the oldest upload that the order of rates has passed over, although it will not be refused, or nil.
func (q *permitQueue) findDeferred(eligible permitGroup, now time.Time) *Permit {
	q.waiting.markOverdue(now)
	deferred := eligible.overdueByRate.appendLeast(nil, maxDeferredCount+1,
		func(permit *Permit) bool { return !q.hasHighRate(permit) })
	if len(deferred) == 0 || len(deferred) > maxDeferredCount {
		return nil
	}
	return slices.MinFunc(deferred, compareArrivals)
}

func (q *permitQueue) setStage(permit *Permit, stage Stage, now time.Time) {
	isPermit := func(other *Permit) bool { return other == permit }
	switch permit.stage {
	case stageWaiting:
		q.waiting.removePermit(permit)
		if !permit.request.IsLate {
			q.overload.recordWait(now, now.Sub(permit.arrivalTime))
		}
	case stageTransferring:
		q.transferring = slices.DeleteFunc(q.transferring, isPermit)
	case StageStored:
		q.waiting.addStoredCount(permit.site, -1)
	}
	switch stage {
	case stageTransferring:
		q.transferring = append(q.transferring, permit)
	case StageStored:
		q.waiting.addStoredCount(permit.site, 1)
	}
	q.addUsage(permit.stage, -permit.weight)
	q.addUsage(stage, permit.weight)
	permit.stage, permit.stageTime = stage, now
}

func (q *permitQueue) addUsage(stage Stage, weight float64) {
	switch stage {
	case stageTransferring, StageStoring:
		q.storing.usage += weight
		q.ledger.usage += weight
	case StageStored, StageRegistering:
		q.ledger.usage += weight
	}
}

// EnterStage records the upload's progress. It does nothing once the permit is returned.
func (p *Permit) EnterStage(stage Stage) {
	c := p.controller
	if p.transfer != nil {
		p.transfer.Finish()
		p.transfer = nil
	}
	if stage == StageStoring {
		p.transfer = c.addTransfer(
			&Transfer{
				class:  classUpload,
				member: p.request.Site,
				weight: computeUploadLoad(p.request.Size) * unitWeight,
			},
		)
	}
	var contention float64
	var roundTrip time.Duration
	if stage == StageStored {
		contention = max(c.GetContention(), c.DiskMeter.GetContention())
		if measured := c.GetPeerRoundTrip(); measured >= minRoundTrip {
			roundTrip = min(measured, maxRoundTrip)
		}
	}
	hasFailedPeer := stage == StageRegistered && c.HasFailedPeer()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q, now := &c.permits, time.Now()
	switch latency := now.Sub(p.stageTime); {
	case p.stage >= StageRegistered:
		return
	case p.stage == StageStoring && stage == StageStored:
		q.storing.target = targetStoringLatency - time.Duration(
			contention*float64(targetStoringLatency-contendedStoringLatency),
		)
		q.storing.target += storingRoundTripCount * roundTrip
		q.ledger.target = targetCommitLatency + commitRoundTripCount*roundTrip
		q.storing.minLimit = minStoringLimit - contention*(minStoringLimit-minContendedStoringLimit)
		q.storing.recordLatency(time.Duration(float64(max(0, latency))/p.weight), p.weight)
	case p.stage == StageRegistering && stage == StageRegistered:
		q.ledger.recordLatency(latency, p.weight)
		q.overload.recordRegistration(now, p.grantTime, hasFailedPeer)
	}
	q.setStage(p, stage, now)
	c.updatePermits(now)
}

// ExcludeDelay keeps a deliberate wait in StageStoring out of the latency that the limit follows.
func (p *Permit) ExcludeDelay(delay time.Duration) {
	p.controller.mutex.Lock()
	defer p.controller.mutex.Unlock()
	p.stageTime = p.stageTime.Add(delay)
}

// GetWait returns the time for which the upload waited for the permit.
func (p *Permit) GetWait() time.Duration { return p.grantTime.Sub(p.arrivalTime) }

// ShouldSlowDown reports that the site exceeded its share of an overloaded node.
func (p *Permit) ShouldSlowDown() bool { return p.shouldSlowDown }

// IsCongested reports whether uploads have lately queued, at this node or further along their path.
func (c *Controller) IsCongested() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q, now := &c.permits, time.Now()
	isSlow := (q.storing.isAboveTarget() || q.ledger.isAboveTarget()) &&
		now.Sub(q.overload.registrationTime) < congestionPeriod
	return !q.waiting.isEmpty() || now.Sub(q.congestionTime) < congestionPeriod || isSlow
}
