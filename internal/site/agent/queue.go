package agent

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// maxPublishCount bounds the requests that are queued or in progress.
	maxPublishCount = 256
	queueRetryAfter = time.Second

	// The site keeps as many publishes in progress as were acknowledged in the last windowDuration, and
	// at least minWindowSize. More would only wait in the exchange's queues.
	windowDuration = time.Second
	minWindowSize  = 8
	// If a publish takes long even in the smallest window, that time is no queue, and extends windowDuration.
	// These bound the extension, and the window that it allows.
	maxBaseLatency        = 10 * time.Second
	maxExtendedWindowSize = 32

	// A request is refused once it has waited for burstTimeout while the exchange was answering, or for
	// overloadTimeout if another one has just been refused.
	burstTimeout    = 3 * time.Second
	overloadTimeout = 250 * time.Millisecond
	// A gap between the exchange's answers of over maxAnswerGap is an outage, in which requests queue.
	// The same gap between refusals ends an overload.
	maxAnswerGap = 1500 * time.Millisecond
)

// publishQueue is the site's only load control. It admits publishes before they are sampled, so
// that a refusal costs nothing. The newest request starts first and the oldest is refused first, so
// neither an overload nor the backlog of a pause delays a new one. See journal/load-control.md.
type publishQueue struct {
	mutex sync.Mutex
	// waiting is ordered by arrival.
	waiting      []*queuedPublish
	activeCount  int
	activeMemory int
	// acknowledgementTimes covers the last windowDuration and baseLatency.
	acknowledgementTimes []time.Time
	// baseLatency is the duration of the last publish that started in the smallest window, or zero after an overload.
	baseLatency time.Duration
	// busySince is when activeCount last rose from zero.
	busySince time.Time
	// firstAnswerTime is that of the first answer since the last outage.
	firstAnswerTime, lastAnswerTime time.Time
	// lastOverloadTime is that of the last refusal outside an outage.
	lastOverloadTime time.Time
	// lastRefusalTime is when the exchange last answered that it is overloaded.
	lastRefusalTime time.Time
}

type queuedPublish struct {
	memory      int
	arrivalTime time.Time
	// sampleStartTime is set if the publish's duration is a sample of baseLatency.
	sampleStartTime time.Time
	// outcome receives nil when the publish starts, or its refusal.
	outcome chan error
}

// admitPublish reserves memory for a batch of batchSize bytes until finish is called.
func (q *publishQueue) admitPublish(ctx context.Context, batchSize int) (finish func(isAcknowledged bool), err error) {
	publish := &queuedPublish{
		memory: max(minBatchWeight, batchSize), arrivalTime: time.Now(), outcome: make(chan error, 1),
	}
	q.addPublish(publish)
	select {
	case err = <-publish.outcome:
	case <-ctx.Done():
		q.cancelPublish(publish)
		err = <-publish.outcome
	}
	if err != nil {
		return nil, err
	}
	return func(isAcknowledged bool) { q.finishPublish(publish, isAcknowledged) }, nil
}

func (q *publishQueue) addPublish(publish *queuedPublish) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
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

func (q *publishQueue) finishPublish(publish *queuedPublish, isAcknowledged bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isAcknowledged && publish.sampleStartTime.After(q.lastRefusalTime) {
		q.baseLatency = min(time.Since(publish.sampleStartTime), maxBaseLatency)
	}
	q.activeCount--
	q.activeMemory -= publish.memory
	q.startPublishes()
}

// recordAnswer notes that the exchange acknowledged a publish, or refused it as overloaded.
func (q *publishQueue) recordAnswer(isAcknowledgement bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	if isAcknowledgement {
		q.acknowledgementTimes = append(q.acknowledgementTimes, now)
	} else {
		q.baseLatency, q.lastRefusalTime = 0, now
	}
	if now.Sub(q.lastAnswerTime) > maxAnswerGap {
		q.firstAnswerTime = now
	}
	q.lastAnswerTime = now

	timeout := burstTimeout
	if now.Sub(q.lastOverloadTime) <= maxAnswerGap {
		timeout = overloadTimeout
	}
	for len(q.waiting) > 0 && min(now.Sub(q.waiting[0].arrivalTime), now.Sub(q.firstAnswerTime)) >= timeout {
		q.lastOverloadTime = now
		q.refusePublish(0, "this site is asked to publish faster than it or the exchange can")
	}
}

func (q *publishQueue) refusePublish(index int, reason string) {
	refusal := protocol.NewOverloadError(queueRetryAfter, "%s", reason)
	if silence := min(time.Since(q.lastAnswerTime), time.Since(q.busySince)); silence > maxAnswerGap+q.baseLatency {
		refusal.Code = protocol.CodeUnavailable
		refusal.Message = fmt.Sprintf("the exchange has not answered for %v, so %s", silence.Round(time.Second), reason)
	}
	q.waiting[index].outcome <- refusal
	q.waiting = slices.Delete(q.waiting, index, index+1)
}

func (q *publishQueue) computeWindowSize() int {
	findStart := func(duration time.Duration) int {
		index, _ := slices.BinarySearchFunc(q.acknowledgementTimes, time.Now().Add(-duration), time.Time.Compare)
		return index
	}
	q.acknowledgementTimes = q.acknowledgementTimes[findStart(windowDuration+q.baseLatency):]
	extendedCount := len(q.acknowledgementTimes)
	return max(minWindowSize, extendedCount-findStart(windowDuration), min(extendedCount, maxExtendedWindowSize))
}

func (q *publishQueue) startPublishes() {
	for windowSize := q.computeWindowSize(); len(q.waiting) > 0 && q.activeCount < windowSize; {
		newest := q.waiting[len(q.waiting)-1]
		if q.activeMemory+newest.memory > memoryLimit {
			return
		}
		q.waiting = q.waiting[:len(q.waiting)-1]
		if q.activeCount == 0 {
			q.busySince = time.Now()
		}
		if q.activeCount < minWindowSize {
			newest.sampleStartTime = time.Now()
		}
		q.activeCount++
		q.activeMemory += newest.memory
		newest.outcome <- nil
	}
}
