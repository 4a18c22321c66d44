package pebblestore

import "cirrus.example/cirrus/internal/replication/core"

const (
	maxCacheSize = 8 << 20
	// entryOverhead is about the size of a map entry.
	entryOverhead = 64
)

// valueCache holds the newest values of the keys that updates have read. Applying a release reads the
// same accounts, members and counters as the one before. A nil value is an absent key.
type valueCache struct {
	values map[string][]byte
	size   int
}

func (c *valueCache) store(key, value []byte) {
	if c.values == nil || c.size > maxCacheSize {
		*c = valueCache{values: map[string][]byte{}}
	}
	c.values[string(key)] = value
	c.size += entryOverhead + len(key) + len(value)
}

// cachedTransaction writes through to its cache. A failed commit ends the process, so nothing is undone.
type cachedTransaction struct {
	core.Transaction
	cache *valueCache
}

func (t cachedTransaction) Get(key []byte) []byte {
	value, isCached := t.cache.values[string(key)]
	if !isCached {
		value = t.Transaction.Get(key)
		t.cache.store(key, value)
	}
	return value
}

func (t cachedTransaction) Set(key, value []byte) {
	t.Transaction.Set(key, value)
	if _, isCached := t.cache.values[string(key)]; isCached {
		t.cache.store(key, append([]byte{}, value...))
	}
}

func (t cachedTransaction) Delete(key []byte) {
	t.Transaction.Delete(key)
	if _, isCached := t.cache.values[string(key)]; isCached {
		t.cache.store(key, nil)
	}
}

func (t cachedTransaction) DeleteRange(start, end []byte) {
	t.Transaction.DeleteRange(start, end)
	*t.cache = valueCache{}
}
