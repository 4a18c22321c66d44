// Package pebblestore is a replica's disk: a core.Store on Pebble that waits while the disk is
// full and sets a corrupt database aside.
package pebblestore

import (
	"bytes"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"cirrus.example/cirrus/internal/replication/core"
)

// Store implements core.Store. It is safe for concurrent use.
type Store struct {
	reader
	database *pebble.DB
	lock     *pebble.Lock
}

// Update implements core.Store.
func (s *Store) Update(isSynced bool, update func(core.Transaction)) {
	batch := s.database.NewIndexedBatch()
	update(transaction{reader{batch, s.monitor}, batch})
	s.monitor.checkError(batch.Commit(&pebble.WriteOptions{Sync: isSynced}))
	s.monitor.checkError(batch.Close())
}

// NewSnapshot implements core.Store.
func (s *Store) NewSnapshot() core.Snapshot {
	return snapshot{reader{s.database.NewSnapshot(), s.monitor}}
}

// Close closes the database. Every snapshot must be closed first.
func (s *Store) Close() error { return errors.Join(s.database.Close(), s.lock.Close()) }

type reader struct {
	source  pebble.Reader
	monitor *monitor
}

func (r reader) Get(key []byte) []byte {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	r.monitor.checkError(err)
	value = append([]byte{}, value...)
	r.monitor.checkError(closer.Close())
	return value
}

func (r reader) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if end != nil && bytes.Compare(start, end) >= 0 {
			return
		}
		iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		r.monitor.checkError(err)
		defer func() { r.monitor.checkError(iterator.Close()) }()
		for iterator.First(); iterator.Valid(); iterator.Next() {
			value, err := iterator.ValueAndErr()
			r.monitor.checkError(err)
			if !yield(iterator.Key(), value) {
				return
			}
		}
	}
}

type snapshot struct{ reader }

func (s snapshot) Close() { s.monitor.checkError(s.source.Close()) }

type transaction struct {
	reader
	batch *pebble.Batch
}

func (t transaction) Set(key, value []byte) { t.monitor.checkError(t.batch.Set(key, value, nil)) }

func (t transaction) Delete(key []byte) { t.monitor.checkError(t.batch.Delete(key, nil)) }

func (t transaction) DeleteRange(start, end []byte) {
	t.monitor.checkError(t.batch.DeleteRange(start, end, nil))
}
