package pebblestore

import "cirrus.example/cirrus/internal/coordinator/replication/core"

// maxInsertedSize admits a new registration, which the release's scores read, but no log entry.
const maxInsertedSize = 1 << 10

// cachedTransaction writes through to a cache of the newest values of the keys that updates have read.
// Applying a release reads the same accounts, members and counters as the one before. A failed commit
// ends the process, so nothing is undone.
type cachedTransaction struct {
	core.Transaction
	cache *valueMap
}

func (t cachedTransaction) Get(key []byte) []byte {
	entry, isCached := t.cache.findEntry(key)
	if !isCached {
		entry.value = t.Transaction.Get(key)
		t.cache.setEntry(string(key), entry)
	}
	return entry.value
}

func (t cachedTransaction) Set(key, value []byte) {
	t.Transaction.Set(key, value)
	if _, isCached := t.cache.findEntry(key); isCached || len(value) <= maxInsertedSize {
		t.cache.setEntry(string(key), cacheEntry{value: append([]byte{}, value...)})
	}
}

func (t cachedTransaction) Delete(key []byte) {
	t.Transaction.Delete(key)
	if _, isCached := t.cache.findEntry(key); isCached {
		t.cache.setEntry(string(key), cacheEntry{})
	}
}

func (t cachedTransaction) DeleteRange(start, end []byte) {
	t.Transaction.DeleteRange(start, end)
	*t.cache = valueMap{}
}
