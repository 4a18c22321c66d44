package pebblestore

import (
	"sync"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

// readCache shares values between snapshots. Most requests to a leader read the same members,
// tables and counters, and a lookup in Pebble searches every memtable and level.
//
// An entry holds the value of its key in every state from its commitCount to the newest, including
// a commit in progress. So a commit removes its keys before it starts, and a snapshot adds an entry
// only if no commit has started since its own state.
type readCache struct {
	mutex   sync.Mutex
	entries valueMap
	// startedCount exceeds finishedCount by one during a commit.
	startedCount, finishedCount uint64
}

// getCommitCount must precede the creation of a snapshot, which then has at least that many commits.
func (c *readCache) getCommitCount() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.finishedCount
}

func (c *readCache) findValue(key []byte, commitCount uint64) (value []byte, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, exists := c.entries.findEntry(key)
	return entry.value, exists && entry.commitCount <= commitCount
}

func (c *readCache) addValue(key, value []byte, commitCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.startedCount == commitCount {
		c.entries.setEntry(string(key), cacheEntry{value, commitCount})
	}
}

func (c *readCache) startCommit(writes *writeSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startedCount++
	if writes.hasRange {
		c.entries = valueMap{}
	}
	for _, key := range writes.keys {
		c.entries.deleteEntry(key)
	}
}

func (c *readCache) finishCommit() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.finishedCount++
}

// writeSet records what a transaction changes.
type writeSet struct {
	core.Transaction
	keys     []string
	hasRange bool
}

func (w *writeSet) Set(key, value []byte) {
	w.Transaction.Set(key, value)
	w.keys = append(w.keys, string(key))
}

func (w *writeSet) Delete(key []byte) {
	w.Transaction.Delete(key)
	w.keys = append(w.keys, string(key))
}

func (w *writeSet) DeleteRange(start, end []byte) {
	w.Transaction.DeleteRange(start, end)
	w.hasRange = true
}

// cachedSnapshot reads through a readCache.
type cachedSnapshot struct {
	core.Snapshot
	cache       *readCache
	commitCount uint64
}

func (s cachedSnapshot) Get(key []byte) []byte {
	value, isCached := s.cache.findValue(key, s.commitCount)
	if !isCached {
		value = s.Snapshot.Get(key)
		s.cache.addValue(key, value, s.commitCount)
	}
	return value
}
