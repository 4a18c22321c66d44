// Package pebblestore is a replica's disk: a core.Store on Pebble that waits while the disk is
// full and sets a corrupt database aside.
package pebblestore

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/kv/pebblekv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

// Store implements core.Store. Reads may run concurrently with each other and with one Update.
type Store struct {
	pebblekv.Reader
	database   *pebble.DB
	lock       *pebble.Lock
	monitor    *monitor
	continuity pebblekv.Continuity
	cache      *valueCache
}

// Update implements core.Store.
func (s *Store) Update(isSynced bool, update func(core.Transaction)) {
	s.commitUpdate(isSynced, func(t *transaction) { update(t) })
}

func (s *Store) commitUpdate(isSynced bool, update func(*transaction)) {
	t := &transaction{store: s, number: s.cache.startUpdate(), batch: s.database.NewBatch()}
	defer s.cache.finishUpdate()
	defer func() { t.getWriter().Close() }()
	update(t)
	s.continuity.RecordUpdate(t)
	s.monitor.checkError(t.batch.Commit(&pebble.WriteOptions{Sync: isSynced}))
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
func (s *Store) NewSnapshot() core.Snapshot {
	minNumber := s.cache.getFinishedNumber()
	return cachedSnapshot{pebblekv.NewReader(s.database.NewSnapshot(), s.monitor.checkError), s.cache, minNumber}
}

// cachedSnapshot shows update minNumber or a later one.
type cachedSnapshot struct {
	core.Snapshot
	cache     *valueCache
	minNumber uint64
}

func (s cachedSnapshot) Get(key []byte) []byte {
	value, isCached, _ := s.cache.findValue(key, s.minNumber)
	if !isCached {
		value = s.Snapshot.Get(key)
		s.cache.addValue(key, value, s.minNumber)
	}
	return value
}

// NewPrefetchReader returns a reader whose Get spares a later Update the lookup. Any goroutine may use it, but its
// reads are not of one state, and may show an update in progress.
func (s *Store) NewPrefetchReader() kv.Reader { return prefetchReader{s.Reader, s.cache} }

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
func (s *Store) Close() error { return errors.Join(s.database.Close(), s.lock.Close()) }
