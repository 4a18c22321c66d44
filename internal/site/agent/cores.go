package agent

import (
	"slices"
	"sync"
	"time"
)

// coreQueue is a semaphore that grants the scoring cores by priority.
type coreQueue struct {
	mutex     sync.Mutex
	freeCount int
	// waiters is ordered by priority, earliest first.
	waiters []coreWaiter
}

type coreWaiter struct {
	priority time.Time
	granted  chan struct{}
}

// acquireCore needs no context, because a holder only computes.
func (q *coreQueue) acquireCore(priority time.Time) {
	waiter := coreWaiter{priority, make(chan struct{})}
	q.mutex.Lock()
	q.waiters = append(q.waiters, waiter)
	slices.SortStableFunc(q.waiters, func(a, b coreWaiter) int { return a.priority.Compare(b.priority) })
	q.grantCore()
	q.mutex.Unlock()
	<-waiter.granted
}

func (q *coreQueue) releaseCore() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeCount++
	q.grantCore()
}

func (q *coreQueue) grantCore() {
	if q.freeCount > 0 && len(q.waiters) > 0 {
		close(q.waiters[0].granted)
		q.freeCount, q.waiters = q.freeCount-1, q.waiters[1:]
	}
}
