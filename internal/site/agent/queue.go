package agent

import (
	"context"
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
	// acknowledgementTimes covers the last windowDuration.
	acknowledgementTimes []time.Time
	// firstAnswerTime is that of the first answer since the last outage.
	firstAnswerTime, lastAnswerTime time.Time
	// lastOverloadTime is that of the last refusal outside an outage.
	lastOverloadTime time.Time
}

type queuedPublish struct {
	memory      int
	arrivalTime time.Time
	// outcome receives nil when the publish starts, or its refusal.
	outcome chan error
}

// admitPublish reserves memory for a batch of batchSize bytes until finish is called.
func (q *publishQueue) admitPublish(ctx context.Context, batchSize int) (finish func(), err error) {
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
	return func() { q.finishPublish(publish) }, nil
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

func (q *publishQueue) finishPublish(publish *queuedPublish) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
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
	q.waiting[index].outcome <- protocol.NewOverloadError(queueRetryAfter, "%s", reason)
	q.waiting = slices.Delete(q.waiting, index, index+1)
}

func (q *publishQueue) startPublishes() {
	for len(q.acknowledgementTimes) > 0 && time.Since(q.acknowledgementTimes[0]) > windowDuration {
		q.acknowledgementTimes = q.acknowledgementTimes[1:]
	}
	for len(q.waiting) > 0 && q.activeCount < max(minWindowSize, len(q.acknowledgementTimes)) {
		newest := q.waiting[len(q.waiting)-1]
		if q.activeMemory+newest.memory > memoryLimit {
			return
		}
		q.waiting = q.waiting[:len(q.waiting)-1]
		q.activeCount++
		q.activeMemory += newest.memory
		newest.outcome <- nil
	}
}
