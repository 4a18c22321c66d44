package storage

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// defaultCollectionDelay is only for efficiency: an upload whose attempt is aborted writes again.
	defaultCollectionDelay = storeTimeout + 5*time.Second
	collectionInterval     = 500 * time.Millisecond
)

type garbageCandidate struct {
	attempt protocol.Attempt
	dueTime time.Time
}

// garbageQueue holds the attempts that were recently written or replaced, oldest first.
type garbageQueue struct {
	delay time.Duration

	mutex      sync.Mutex
	candidates []garbageCandidate
}

func (q *garbageQueue) addCandidate(attempt protocol.Attempt) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.candidates = append(q.candidates, garbageCandidate{attempt, time.Now().Add(q.delay)})
}

func (q *garbageQueue) removeDueCandidates() (attempts []protocol.Attempt) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for now := time.Now(); len(q.candidates) > 0 && q.candidates[0].dueTime.Before(now); q.candidates = q.candidates[1:] {
		attempts = append(attempts, q.candidates[0].attempt)
	}
	return attempts
}

// collectGarbage deletes the shards of attempts that the ledger has aborted, and no others.
func (n *Node) collectGarbage(ctx context.Context) {
	runPeriodically(ctx, "garbage collection", collectionInterval, func(ctx context.Context) (err error) {
		for attempts := range slices.Chunk(n.garbage.removeDueCandidates(), layoutPageSize) {
			if err == nil {
				err = n.collectAttempts(ctx, attempts)
			}
			for index := 0; err != nil && index < len(attempts); index++ {
				n.garbage.addCandidate(attempts[index])
			}
		}
		return err
	})
}

// listOrphans finds the garbage that an earlier process left. It is part of the scrub.
func (n *Node) listOrphans(ctx context.Context) error {
	limiter := rate.NewLimiter(orphanCheckRate, orphanCheckRate)
	return n.disk.VisitAttempts(func(attempt protocol.Attempt) error {
		if n.isUnreferenced(attempt) {
			n.garbage.addCandidate(attempt)
		}
		return limiter.Wait(ctx)
	})
}

// isUnreferenced consults only the catalog, so true means that the ledger must be asked.
func (n *Node) isUnreferenced(attempt protocol.Attempt) bool {
	layout, err := n.catalog.GetLocalLayout(attempt.FileDigest)
	return err != nil || layout == nil || layout.Attempt != attempt
}

func (n *Node) collectAttempts(ctx context.Context, attempts []protocol.Attempt) error {
	orphans := slices.DeleteFunc(slices.Clone(attempts), func(attempt protocol.Attempt) bool {
		return !n.isUnreferenced(attempt) || !n.disk.Contains(attempt)
	})
	if len(orphans) == 0 {
		return nil
	}
	// This fails if the ledger is behind the catalog, as after a restore from a backup.
	if err := n.catalog.Synchronize(ctx); err != nil {
		return err
	}
	response, err := rpc.CallLeader(ctx, n.client, protocol.AbortAttempts, orphans)
	if err != nil {
		return err
	}
	for _, attempt := range response.Aborted {
		if err := n.disk.Delete(attempt); err != nil {
			return err
		}
		n.counters.collectedShards.Add(1)
	}
	return nil
}
