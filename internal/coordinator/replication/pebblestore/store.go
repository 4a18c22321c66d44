// Package pebblestore is a replica's disk: a core.Store on Pebble that waits while the disk is
// full and sets a corrupt database aside.
package pebblestore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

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
	cache      valueMap
	readCache  readCache
}

// Update implements core.Store.
func (s *Store) Update(isSynced bool, update func(core.Transaction)) {
	batch := s.database.NewIndexedBatch()
	transaction := pebblekv.NewWriter(batch, s.monitor.checkError)
	defer transaction.Close()
	writes := &writeSet{Transaction: transaction}
	update(cachedTransaction{writes, &s.cache})
	s.continuity.RecordUpdate(writes)
	s.readCache.startCommit(writes)
	defer s.readCache.finishCommit()
	s.monitor.checkError(batch.Commit(&pebble.WriteOptions{Sync: isSynced}))
}

// SetPairs implements core.Store. It builds no index of the batch, and empties the caches instead of
// updating them.
func (s *Store) SetPairs(prefix byte, pairs []core.Pair) {
	batch := s.database.NewBatch()
	transaction := pebblekv.NewWriter(batch, s.monitor.checkError)
	defer transaction.Close()
	key := []byte{prefix}
	for _, pair := range pairs {
		key = append(key[:1], pair.Key...)
		transaction.Set(key, pair.Value)
	}
	s.continuity.RecordUpdate(transaction)
	s.cache = valueMap{}
	s.readCache.startCommit(&writeSet{hasRange: true})
	defer s.readCache.finishCommit()
	s.monitor.checkError(batch.Commit(pebble.NoSync))
}

// NewSnapshot implements core.Store.
func (s *Store) NewSnapshot() core.Snapshot {
	commitCount := s.readCache.getCommitCount()
	snapshot := pebblekv.NewReader(s.database.NewSnapshot(), s.monitor.checkError)
	return cachedSnapshot{snapshot, &s.readCache, commitCount}
}

// Close closes the database. Every snapshot must be closed first.
func (s *Store) Close() error { return errors.Join(s.database.Close(), s.lock.Close()) }
