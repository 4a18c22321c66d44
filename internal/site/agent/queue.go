package agent

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/transfer"
)

const (
	// maxPublishCount bounds the requests that are queued or in progress.
	maxPublishCount = 256
	queueRetryAfter = time.Second

	// silentWindowSize applies while the exchange has not answered for burstTimeout. It may only be slow, and
	// the window cannot grow without answers.
	silentWindowSize = 32

	// A request is refused once it has waited for burstTimeout while the exchange was answering, or for
	// overloadTimeout if another one has just been refused, or a node reports a lasting overload.
	burstTimeout    = 3 * time.Second
	overloadTimeout = 250 * time.Millisecond
	// A gap between the exchange's answers of over maxAnswerGap is an outage, in which requests queue.
	// The same gap between refusals ends an overload.
	maxAnswerGap = 1500 * time.Millisecond
)

// publishQueue is the site's only load control. It admits publishes before they are sampled, so
// that a refusal costs nothing. The newest request starts first and the oldest is refused first, so
// neither an overload nor the backlog of a pause delays a new one. See journal/credits.md.
type publishQueue struct {
	mutex sync.Mutex
	// waiting is ordered by arrival.
	waiting      []*queuedPublish
	activeCount  int
	activeMemory int
	window       publishWindow
	// silenceTimer is set while a request waits for silentWindowSize.
	silenceTimer *time.Timer
	// busySince is when activeCount last rose from zero.
	busySince time.Time
	// firstAnswerTime is that of the first answer since the last outage.
	firstAnswerTime, lastAnswerTime time.Time
	// lastOverloadTime is that of the last refusal outside an outage, or of a node's report of an overload.
	lastOverloadTime time.Time
}

type queuedPublish struct {
	memory      int
	arrivalTime time.Time
	startTime   time.Time
	// isBaseSample is set if the publish started among at most initialWindowSize, and was never refused.
	isBaseSample bool
	// outcome receives nil when the publish starts, or its refusal.
	outcome chan error
}

// admitPublish reserves memory for a batch of batchSize bytes until finishPublish is called.
func (q *publishQueue) admitPublish(ctx context.Context, batchSize int) (_ *queuedPublish, err error) {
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
	return publish, err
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

// recordAnswer notes that the exchange acknowledged publish under load, or refused it as overloaded.
func (q *publishQueue) recordAnswer(publish *queuedPublish, isAcknowledgement bool, load transfer.NodeLoad) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	if isAcknowledgement {
		q.window.recordAcknowledgement(publish, load.CreditWait, q.activeCount)
	} else {
		publish.isBaseSample = false
		q.window.addToSize(-maxWindowDecrease)
	}
	if now.Sub(q.lastAnswerTime) > maxAnswerGap {
		q.firstAnswerTime = now
	}
	q.lastAnswerTime = now

	if load.IsOverloaded {
		q.lastOverloadTime = now
	}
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
	if silence := q.getSilence(); silence > maxAnswerGap+q.window.baseLatency {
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

func (q *publishQueue) hasFreeSlot() bool {
	if q.activeCount < q.window.getSize() {
		return true
	}
	delay := burstTimeout + q.window.baseLatency - q.getSilence()
	if delay > 0 && q.silenceTimer == nil {
		q.silenceTimer = time.AfterFunc(delay, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.silenceTimer = nil
			q.startPublishes()
		})
	}
	return delay <= 0 && q.activeCount < silentWindowSize
}

func (q *publishQueue) startPublishes() {
	for len(q.waiting) > 0 && q.hasFreeSlot() {
		newest := q.waiting[len(q.waiting)-1]
		if q.activeMemory+newest.memory > memoryLimit {
			return
		}
		q.waiting = q.waiting[:len(q.waiting)-1]
		if q.activeCount == 0 {
			q.busySince = time.Now()
		}
		newest.startTime, newest.isBaseSample = time.Now(), q.activeCount < initialWindowSize
		q.activeCount++
		q.activeMemory += newest.memory
		newest.outcome <- nil
	}
}
