package transfer

import (
	"context"
	"slices"
	"sync"
)

// slotQueue is a semaphore whose limit may change. Its mutex also guards what getLimit reads.
type slotQueue struct {
	mutex       sync.Mutex
	activeCount int
	// waiters is in order of arrival.
	waiters []chan struct{}
}

// waitForSlot fails only if ctx ends first. Otherwise the caller must call returnSlot.
func (q *slotQueue) waitForSlot(ctx context.Context, getLimit func() int) error {
	admitted := make(chan struct{})
	q.mutex.Lock()
	q.waiters = append(q.waiters, admitted)
	q.admitWaiters(getLimit())
	q.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.waiters, admitted)
	if index < 0 {
		return nil
	}
	q.waiters = slices.Delete(q.waiters, index, index+1)
	return ctx.Err()
}

func (q *slotQueue) returnSlot(getLimit func() int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	q.admitWaiters(getLimit())
}

// admitWaiters requires the mutex.
func (q *slotQueue) admitWaiters(limit int) {
	for len(q.waiters) > 0 && q.activeCount < limit {
		close(q.waiters[0])
		q.waiters = q.waiters[1:]
		q.activeCount++
	}
}
