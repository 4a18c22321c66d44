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
)

// publishQueue is the site's only load control. It admits publishes before they are sampled, so
// that a refusal costs nothing.
type publishQueue struct {
	memory       *semaphore.Weighted
	publishCount atomic.Int64
}

func newPublishQueue() *publishQueue {
	return &publishQueue{memory: semaphore.NewWeighted(memoryLimit)}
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
	return func() {
		q.publishCount.Add(-1)
		q.memory.Release(weight)
	}, nil
}
