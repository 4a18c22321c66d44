package agent

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/ratemeter"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/transfer"
)

const (
	// maxPublishCount bounds the requests that are queued or in progress.
	maxPublishCount = 256
	queueRetryAfter = time.Second

	// A request is refused once it has waited for burstTimeout while the exchange was answering, or for
	// overloadTimeout if another one has just been refused, or a node reports that this site exceeds its share.
	burstTimeout       = 3 * time.Second
	overloadTimeout    = 150 * time.Millisecond
	shareRetryInterval = 15 * time.Second
	// backlogTimeout replaces burstTimeout for the requests of an outage, which get only the exchange's spare capacity.
	backlogTimeout = 30 * time.Second
	// A gap between the exchange's answers of over maxAnswerGap is an outage, in which requests queue.
	// The same gap between refusals ends an overload.
	maxAnswerGap = 1500 * time.Millisecond

	// A site declares its rate of permits times the root of its demand ratio. The sites that ask for far more than
	// their share then wait and are refused before one whose rate only fluctuates up to it.
	maxDemandRatio = 2
	// chanceRate is the excess of requests a second over permits that chance explains.
	chanceRate = 0.5
)

// publishQueue is the site's only load control. It admits publishes before they are sampled, so
// that a refusal costs nothing. The newest request starts first and the oldest is refused first, so
// neither an overload nor the backlog of a pause delays a new one. See journal/permits.md.
type publishQueue struct {
	mutex sync.Mutex
	// waiting is ordered by arrival.
	waiting      []*queuedPublish
	activeCount  int
	activeMemory int
	// sendingCount is that of the active publishes that no node has received yet.
	sendingCount int
	// deferredCount is the part of sendingCount that is late, and waits for a permit.
	deferredCount int
	window        publishWindow
	lateLimit     transfer.LateUploadLimit
	// requests measures all publishes, and permits the uploads for which a node has asked.
	requests, permits ratemeter.Meter
	// silenceTimer is set while a request waits for the window of a silent exchange.
	silenceTimer *time.Timer
	// busySince is when activeCount last rose from zero.
	busySince time.Time
	// lastLatency is that of the last acknowledgement, up to burstTimeout.
	lastLatency time.Duration
	// firstAnswerTime is that of the first answer since the last outage.
	firstAnswerTime, lastAnswerTime time.Time
	// outageEndTime is that of the last answer that followed a silence of burstTimeout.
	outageEndTime time.Time
	// lastOverloadTime is that of the last refusal outside an outage, or of a node's report that this site exceeds its share.
	lastOverloadTime     time.Time
	lastShareRefusalTime time.Time
}

type queuedPublish struct {
	memory      int
	arrivalTime time.Time
	startTime   time.Time
	// receiptTime is zero while the publish counts toward the window.
	receiptTime time.Time
	isDeferred  bool
	// outcome receives nil when the publish starts, or its refusal.
	outcome chan error
}

// admitPublish reserves memory for a batch of batchSize bytes until finishPublish is called.
func (q *publishQueue) admitPublish(ctx context.Context, batchSize int) (_ *queuedPublish, err error) {
	publish := &queuedPublish{
		memory: batchSize, arrivalTime: time.Now(), outcome: make(chan error, 1),
	}
	q.addPublish(publish)
	select {
	case err = <-publish.outcome:
	case <-ctx.Done():
		q.cancelPublish(publish)
		err = <-publish.outcome
	}
	return publish, err
}

func (q *publishQueue) addPublish(publish *queuedPublish) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests.AddUpload(publish.arrivalTime, int64(publish.memory))
	q.waiting = append(q.waiting, publish)
	q.startPublishes()
	if q.activeCount+len(q.waiting) > maxPublishCount {
		q.refusePublish(0, "this site has too many publishes in progress")
		if q.lastAnswerTime.Sub(q.firstAnswerTime) >= burstTimeout && time.Since(q.lastAnswerTime) <= maxAnswerGap {
			q.lastOverloadTime = time.Now()
		}
	}
}

func (q *publishQueue) cancelPublish(publish *queuedPublish) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.waiting, publish); index >= 0 {
		q.refusePublish(index, "the publish timed out in this site's queue")
		q.startPublishes()
	}
}

func (q *publishQueue) finishPublish(publish *queuedPublish) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.leaveWindow(publish)
	q.activeCount--
	q.activeMemory -= publish.memory
	q.startPublishes()
}

func (q *publishQueue) leaveWindow(publish *queuedPublish) {
	if publish.receiptTime.IsZero() {
		q.setDeferred(publish, false)
		publish.receiptTime = time.Now()
		q.sendingCount--
	}
}

func (q *publishQueue) setDeferred(publish *queuedPublish, isDeferred bool) {
	if publish.isDeferred == isDeferred || !publish.receiptTime.IsZero() {
		return
	}
	if publish.isDeferred = isDeferred; isDeferred {
		q.deferredCount++
	} else {
		q.deferredCount--
	}
}

// newFlow returns the state of one attempt to upload publish.
func (q *publishQueue) newFlow(publish *queuedPublish) *transfer.UploadFlow {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return &transfer.UploadFlow{
		Rate:      q.permits.GetRate(time.Now()) * math.Sqrt(q.getDemandRatio()),
		LateLimit: &q.lateLimit, RequestTime: publish.arrivalTime,
		OnDeferral: func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.setDeferred(publish, true)
			q.startPublishes()
		},
		OnPermit: func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			if !publish.isDeferred {
				q.permits.AddUpload(time.Now(), int64(publish.memory))
			}
			q.setDeferred(publish, false)
		},
		OnReceipt: func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.leaveWindow(publish)
			if now := time.Now(); now.Sub(q.lastOverloadTime) <= maxAnswerGap {
				q.refuseStale(now)
			}
			q.startPublishes()
		},
	}
}

// getDemandRatio returns the rate of requests over that of permits, from 1 to maxDemandRatio.
func (q *publishQueue) getDemandRatio() float64 {
	now := time.Now()
	return min(max(q.requests.GetRate(now)/(q.permits.GetRate(now)+chanceRate), 1), maxDemandRatio)
}

// recordShareRefusal reports whether the refusal is the first for shareRetryInterval. It is then retried, because a brief dip in a
// node's capacity also hits sites below their share.
func (q *publishQueue) recordShareRefusal() (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isFirst = min(time.Since(q.lastShareRefusalTime), time.Since(q.lastOverloadTime)) > shareRetryInterval &&
		q.getDemandRatio() < maxDemandRatio
	q.lastShareRefusalTime = time.Now()
	return isFirst
}

// recordAnswer notes that the exchange acknowledged publish, or refused it as overloaded.
func (q *publishQueue) recordAnswer(publish *queuedPublish, isAcknowledgement bool, flow *transfer.UploadFlow) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	if q.getSilence() >= burstTimeout {
		q.outageEndTime = now
	}
	if isAcknowledgement {
		q.leaveWindow(publish)
		q.lastLatency = min(now.Sub(publish.startTime), burstTimeout)
	}
	if !isAcknowledgement || flow.IsOverShare.Load() {
		q.window.decrease(publish.startTime, now)
	} else {
		q.window.recordReceipt(publish.receiptTime.Sub(publish.startTime), flow.IsQueued.Load(), q.sendingCount+1)
	}
	if now.Sub(q.lastAnswerTime) > maxAnswerGap {
		q.firstAnswerTime = now
	}
	q.lastAnswerTime = now

	if flow.IsOverShare.Load() {
		q.lastOverloadTime = now
	}
	q.refuseStale(now)
}

// refuseStale is called at an answer of the exchange.
func (q *publishQueue) refuseStale(now time.Time) {
	timeout, index := burstTimeout, 0
	if now.Sub(q.lastOverloadTime) <= maxAnswerGap {
		timeout = overloadTimeout
	} else if now.Sub(q.outageEndTime) < backlogTimeout {
		index, _ = slices.BinarySearchFunc(q.waiting, q.outageEndTime,
			func(publish *queuedPublish, end time.Time) int { return publish.arrivalTime.Compare(end) })
	}
	for index < len(q.waiting) && min(now.Sub(q.waiting[index].arrivalTime), now.Sub(q.firstAnswerTime)) >= timeout {
		q.lastOverloadTime = now
		q.refusePublish(index, "this site is asked to publish faster than it or the exchange can")
	}
}

func (q *publishQueue) refusePublish(index int, reason string) {
	refusal := protocol.NewOverloadError(queueRetryAfter, "%s", reason)
	if silence := q.getSilence(); silence > maxAnswerGap+q.lastLatency {
		refusal.Code = protocol.CodeUnavailable
		refusal.Message = fmt.Sprintf("the exchange has not answered for %v, so %s", silence.Round(time.Second), reason)
	}
	q.waiting[index].outcome <- refusal
	q.waiting = slices.Delete(q.waiting, index, index+1)
}

// getSilence returns the time for which publishes have been in progress without an answer.
func (q *publishQueue) getSilence() time.Duration {
	return min(time.Since(q.lastAnswerTime), time.Since(q.busySince))
}

// hasFreeSlot ignores the window once the exchange has been silent for burstTimeout. It may only be slow, and the window
// cannot grow without answers. While it answers, a backlog leaves the window to the requests that are not late.
func (q *publishQueue) hasFreeSlot(publish *queuedPublish) bool {
	usedCount := q.sendingCount
	if time.Since(publish.arrivalTime) < protocol.LateUploadAge && time.Since(q.lastAnswerTime) <= maxAnswerGap {
		usedCount -= min(q.deferredCount, maxWindowSize)
	}
	if usedCount < q.window.getSize() {
		return true
	}
	delay := burstTimeout + q.lastLatency - q.getSilence()
	if delay > 0 && q.silenceTimer == nil {
		q.silenceTimer = time.AfterFunc(delay, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.silenceTimer = nil
			q.startPublishes()
		})
	}
	return delay <= 0 && q.sendingCount < maxWindowSize
}

func (q *publishQueue) startPublishes() {
	for len(q.waiting) > 0 {
		newest := q.waiting[len(q.waiting)-1]
		if !q.hasFreeSlot(newest) || q.activeMemory+newest.memory > memoryLimit {
			return
		}
		q.waiting = q.waiting[:len(q.waiting)-1]
		if q.activeCount == 0 {
			q.busySince = time.Now()
		}
		newest.startTime = time.Now()
		q.sendingCount++
		q.activeCount++
		q.activeMemory += newest.memory
		newest.outcome <- nil
	}
}
