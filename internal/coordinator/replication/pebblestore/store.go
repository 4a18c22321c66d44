// Package pebblestore is a replica's disk: a core.Store on Pebble that waits while the disk is
// full and sets a corrupt database aside.
package pebblestore

import (
	"errors"
	"iter"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/kv/pebblekv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

// maxQueuedCount bounds the updates that wait for their commit, so a stalled disk still blocks the caller.
const maxQueuedCount = 16

// Store implements core.Store. Reads may run concurrently with each other and with one Update.
//
// Another goroutine commits each update without a sync, while the caller prepares the next. The cache holds its writes
// meanwhile, and any read that the cache cannot answer waits for the commit.
type Store struct {
	reader     pebblekv.Reader
	database   *pebble.DB
	lock       *pebble.Lock
	monitor    *monitor
	continuity pebblekv.Continuity
	cache      *valueCache

	// tasks holds the commits and the deferred snapshots, which one goroutine runs in order.
	tasks     chan func()
	committer sync.WaitGroup
	// queuedNumber is the last update whose writes are complete.
	queuedNumber atomic.Uint64
}

func (s *Store) startCommitter() {
	s.tasks = make(chan func(), maxQueuedCount)
	s.committer.Go(func() {
		for task := range s.tasks {
			task()
		}
	})
}

// waitForCommits returns once the database shows every Update that has returned, with the number of the last one that
// it is known to show.
func (s *Store) waitForCommits() uint64 { return s.cache.waitForUpdate(s.queuedNumber.Load()) }

// Get implements core.Store.
func (s *Store) Get(key []byte) []byte {
	s.waitForCommits()
	return s.reader.Get(key)
}

// Scan implements core.Store.
func (s *Store) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	s.waitForCommits()
	return s.reader.Scan(start, end)
}

// Update implements core.Store.
func (s *Store) Update(isSynced bool, update func(core.Transaction)) {
	s.commitUpdate(isSynced, func(t *transaction) { update(t) })
}

func (s *Store) commitUpdate(isSynced bool, update func(*transaction)) {
	t := &transaction{store: s, number: s.cache.startUpdate(), batch: s.database.NewBatch()}
	update(t)
	s.continuity.RecordUpdate(t)
	s.queuedNumber.Store(t.number)
	s.tasks <- func() {
		s.monitor.checkError(t.batch.Commit(pebble.NoSync))
		s.cache.finishUpdate()
		t.getWriter().Close()
	}
	if isSynced {
		s.Sync()
	}
}

// Sync returns once every Update that has returned before the call is durable. Later ones do not wait for it.
func (s *Store) Sync() {
	s.waitForCommits()
	s.monitor.checkError(s.database.LogData(nil, pebble.Sync))
}

// SetPairs implements core.Store. It adds no pair to the cache.
func (s *Store) SetPairs(prefix byte, pairs []core.Pair) {
	s.commitUpdate(false, func(t *transaction) {
		s.cache.recordRangeWrite([]byte{prefix}, []byte{prefix + 1})
		key := []byte{prefix}
		for _, pair := range pairs {
			key = append(key[:1], pair.Key...)
			t.getWriter().Set(key, pair.Value)
		}
	})
}

// NewSnapshot implements core.Store.
func (s *Store) NewSnapshot() core.Snapshot { return s.openSnapshot(s.waitForCommits()) }

func (s *Store) openSnapshot(minNumber uint64) core.Snapshot {
	return cachedSnapshot{pebblekv.NewReader(s.database.NewSnapshot(), s.monitor.checkError), s.cache, minNumber}
}

// DeferSnapshot is NewSnapshot for the goroutine of Update, which it does not block. The function that it returns
// waits for the snapshot, and must be called before Close.
func (s *Store) DeferSnapshot() (getSnapshot func() core.Snapshot) {
	opened := make(chan core.Snapshot, 1)
	s.tasks <- func() { opened <- s.openSnapshot(s.cache.getFinishedNumber()) }
	return sync.OnceValue(func() core.Snapshot { return <-opened })
}

// cachedSnapshot shows update minNumber or a later one.
type cachedSnapshot struct {
	core.Snapshot
	cache     *valueCache
	minNumber uint64
}

func (s cachedSnapshot) Get(key []byte) []byte {
	if core.IsEntryKey(key) {
		return s.Snapshot.Get(key) // A second of entries would evict the whole cache.
	}
	value, isCached, _ := s.cache.findValue(key, s.minNumber)
	if !isCached {
		value = s.Snapshot.Get(key)
		s.cache.addValue(key, value, s.minNumber)
	}
	return value
}

// NewPrefetchReader returns a reader whose Get spares a later Update the lookup. Any goroutine may use it, but its
// reads are not of one state, and may show an update in progress.
func (s *Store) NewPrefetchReader() kv.Reader { return prefetchReader{s.reader, s.cache} }

type prefetchReader struct {
	kv.Reader
	cache *valueCache
}

func (r prefetchReader) Get(key []byte) []byte {
	value, isCached, _ := r.cache.findValue(key, math.MaxUint64)
	if !isCached {
		minNumber := r.cache.getFinishedNumber()
		value = r.Reader.Get(key)
		r.cache.addValue(key, value, minNumber)
	}
	return value
}

// Close closes the database. Every snapshot must be closed first.
func (s *Store) Close() error { return errors.Join(s.closeDatabase(), s.lock.Close()) }

func (s *Store) closeDatabase() error {
	close(s.tasks)
	s.committer.Wait()
	return s.database.Close()
}
