package agent

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// maxPublishCount bounds the requests that are queued or in progress.
	maxPublishCount = 256
	queueRetryAfter = time.Second

	// A request that took longer than backlogAge to arrive was sent while the agent was paused.
	// Only maxActiveBacklogCount old requests enter the queue at once, so that new ones find room.
	backlogAge            = time.Second
	maxActiveBacklogCount = 4
	// The backlog fills the listen queue, so TCP can delay a new request by maxConnectDelay.
	maxConnectDelay = 4 * time.Second
)

// publishQueue admits publishes before they are sampled, so that a refusal costs nothing.
type publishQueue struct {
	overloadDetector
	memory, backlogSlots                    *semaphore.Weighted
	publishCount, activeCount, backlogCount atomic.Int64
}

func newPublishQueue() *publishQueue {
	return &publishQueue{memory: semaphore.NewWeighted(memoryLimit), backlogSlots: semaphore.NewWeighted(maxActiveBacklogCount)}
}

// admitBacklog precedes admitPublish for a request that is older than backlogAge.
func (q *publishQueue) admitBacklog(ctx context.Context, age time.Duration) (release func(), err error) {
	maxCount := int64(maxPublishCount)
	if age < maxConnectDelay {
		maxCount *= 2
	}
	defer q.backlogCount.Add(-1)
	if q.backlogCount.Add(1) > maxCount || q.backlogSlots.Acquire(ctx, 1) != nil {
		return nil, protocol.NewOverloadError(queueRetryAfter, "too many publishes were requested while this site was paused")
	}
	return func() { q.backlogSlots.Release(1) }, nil
}

// admitPublish reserves memory for a batch of batchSize bytes until release is called.
func (q *publishQueue) admitPublish(ctx context.Context, batchSize int) (release func(), err error) {
	weight := int64(max(minBatchWeight, batchSize))
	if q.publishCount.Add(1) > maxPublishCount {
		err = protocol.NewOverloadError(queueRetryAfter, "this site already has %d publishes in progress", maxPublishCount)
	} else if q.memory.Acquire(ctx, weight) != nil {
		err = protocol.NewOverloadError(queueRetryAfter, "the publish timed out in this site's queue")
	}
	if err != nil {
		q.publishCount.Add(-1)
		return nil, err
	}
	release = func() {
		q.publishCount.Add(-1)
		q.activeCount.Add(-1)
		q.memory.Release(weight)
	}
	// The memory of a refused request passes to the next, so the whole queue is refused at once.
	if q.exceedsLimit(q.activeCount.Add(1), time.Now()) {
		release()
		return nil, protocol.NewOverloadError(queueRetryAfter, "the exchange is overloaded, and this site publishes more than its share")
	}
	return release, nil
}
