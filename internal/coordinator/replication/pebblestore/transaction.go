package pebblestore

import (
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"cirrus.example/cirrus/internal/base/kv/pebblekv"
)

// transaction implements core.Transaction. The cache shows it its own writes, so its batch has no index until a
// read needs one. A failed commit ends the process, so nothing is undone.
type transaction struct {
	store  *Store
	number uint64
	batch  *pebble.Batch
}

func (t *transaction) getWriter() pebblekv.Writer {
	return pebblekv.NewWriter(t.batch, t.store.monitor.checkError)
}

func (t *transaction) getIndexedWriter() pebblekv.Writer {
	if !t.batch.Indexed() {
		t.store.waitForCommits()
		indexed := t.store.database.NewIndexedBatch()
		t.store.monitor.checkError(indexed.Apply(t.batch, nil))
		t.getWriter().Close()
		t.batch = indexed
	}
	return t.getWriter()
}

func (t *transaction) Get(key []byte) []byte {
	value, isCached, writtenNumber := t.store.cache.findValue(key, t.number)
	if isCached {
		return value
	}
	if writtenNumber == t.number {
		value = t.getIndexedWriter().Get(key)
	} else {
		t.store.cache.waitForUpdate(writtenNumber)
		value = t.store.reader.Get(key)
	}
	t.store.cache.addValue(key, value, t.number)
	return value
}

func (t *transaction) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return t.getIndexedWriter().Scan(start, end)
}

func (t *transaction) Set(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	t.store.cache.recordWrite(key, value)
	t.getWriter().Set(key, value)
}

func (t *transaction) Delete(key []byte) {
	t.store.cache.recordWrite(key, nil)
	t.getWriter().Delete(key)
}

// DeleteRun implements kv.RunDeleter. Unlike DeleteRange, it does not search the whole cache.
func (t *transaction) DeleteRun(keys [][]byte) {
	for _, key := range keys {
		t.store.cache.recordWrite(key, nil)
	}
	t.getWriter().DeleteRange(keys[0], append(slices.Clip(keys[len(keys)-1]), 0))
}

func (t *transaction) DeleteRange(start, end []byte) {
	t.store.cache.recordRangeWrite(start, end)
	t.getWriter().DeleteRange(start, end)
}
