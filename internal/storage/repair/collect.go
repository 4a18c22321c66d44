package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/storage/periodic"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// defaultCollectionDelay is only for efficiency: an upload whose attempt is aborted writes again.
	defaultCollectionDelay = filestore.StoreTimeout + 5*time.Second
	collectionInterval     = 500 * time.Millisecond
)

type garbageCandidate struct {
	attempt protocol.Attempt
	dueTime time.Time
}

// GarbageQueue holds the attempts that were recently written or replaced, oldest first.
type GarbageQueue struct {
	delay time.Duration

	mutex      sync.Mutex
	candidates []garbageCandidate
}

// NewGarbageQueue returns a queue whose candidates are examined after delay, or after the default if it is zero.
func NewGarbageQueue(delay time.Duration) *GarbageQueue {
	return &GarbageQueue{delay: cmp.Or(delay, defaultCollectionDelay)}
}

// AddCandidate schedules a check of whether the ledger refers to attempt.
func (q *GarbageQueue) AddCandidate(attempt protocol.Attempt) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.candidates = append(q.candidates, garbageCandidate{attempt, time.Now().Add(q.delay)})
}

func (q *GarbageQueue) removeDueCandidates() (attempts []protocol.Attempt) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for len(q.candidates) > 0 && q.candidates[0].dueTime.Before(now) {
		attempts = append(attempts, q.candidates[0].attempt)
		q.candidates = q.candidates[1:]
	}
	return attempts
}

// collectGarbage deletes the shards of attempts that the ledger has aborted, and no others.
func (s *Service) collectGarbage(ctx context.Context) {
	periodic.Run(ctx, "garbage collection", collectionInterval, func(ctx context.Context) (err error) {
		defer s.counters.collectionPasses.Add(1)
		for attempts := range slices.Chunk(s.garbage.removeDueCandidates(), layoutPageSize) {
			if err == nil {
				err = s.collectAttempts(ctx, attempts)
			}
			for index := 0; err != nil && index < len(attempts); index++ {
				s.garbage.AddCandidate(attempts[index])
			}
		}
		return err
	})
}

// listOrphans finds the garbage that an earlier process left. It spares every shard while the
// node holds the log of an earlier pool ID, which may name files that the ledger has given up.
func (s *Service) listOrphans(ctx context.Context) error {
	return s.disk.VisitAttempts(func(attempt protocol.Attempt) error {
		// The directory changes to a new pool before the catalog does, so it is read second.
		if s.isUnreferenced(attempt) && !s.hasOtherLineage(s.members.GetSnapshot().PoolOrigin.GetLineage()) {
			s.garbage.AddCandidate(attempt)
		}
		return s.orphanLimiter.Wait(ctx)
	})
}

// isUnreferenced consults only the catalog, so true means that the ledger must be asked.
func (s *Service) isUnreferenced(attempt protocol.Attempt) bool {
	layout, err := s.catalog.GetLocalLayout(attempt.FileDigest)
	return err != nil || layout == nil || layout.Attempt != attempt
}

func (s *Service) collectAttempts(ctx context.Context, attempts []protocol.Attempt) error {
	orphans := slices.DeleteFunc(slices.Clone(attempts), func(attempt protocol.Attempt) bool {
		return !s.isUnreferenced(attempt) || !s.disk.Contains(attempt)
	})
	if len(orphans) == 0 {
		return nil
	}
	// This fails if the ledger is behind the catalog, as after a restore from a backup.
	if err := s.catalog.Synchronize(ctx); err != nil {
		return err
	}
	response, err := rpc.CallLeader(ctx, s.client, protocol.AbortAttempts, orphans)
	if err != nil {
		return err
	}
	s.store.RecordMinAttemptTime(response.MinAttemptTimeMs)
	for _, attempt := range response.Aborted {
		if err := s.disk.Delete(attempt); err != nil {
			return err
		}
		s.counters.collectedShards.Add(1)
	}
	return nil
}
