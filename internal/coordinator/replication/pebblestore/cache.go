package pebblestore

import (
	"hash/maphash"
	"maps"
	"sync"
	"sync/atomic"
)

const (
	// With shardCount locks, the goroutine of Update seldom waits for a reader. A generation of all shards lasts
	// about a second at 200,000 releases a minute.
	shardCount        = 64
	maxGenerationSize = 256 << 10
	// entryOverhead is about the size of a map entry.
	entryOverhead = 96
	// maxInsertedSize admits a new registration, which the release's scores read, but no log entry.
	maxInsertedSize = 1 << 10
)

// cacheEntry holds the value of its key, or nil for an absent key, in every state from updateNumber on.
type cacheEntry struct {
	value        []byte
	updateNumber uint64
	// isOmitted reports that update updateNumber wrote a value which the entry does not hold.
	isOmitted bool
}

// valueCache serves updates, snapshots and prefetches, because a lookup in Pebble searches every memtable and
// level. It is safe for concurrent use.
//
// Each write sets its key's entry before it is committed. So a key without an entry has not been written since
// update evictedNumber, and any goroutine may add a value that it has read from that state or a later one.
//
// When the current generation of a shard is full, the previous one is dropped, so that the keys of old releases do not evict
// those that every release uses.
type valueCache struct {
	seed              maphash.Seed
	shards            []cacheShard
	maxGenerationSize int
	// finishedNumber is the last update that the database is known to show. It changes with progressMutex held.
	startedNumber, finishedNumber atomic.Uint64
	progressMutex                 sync.Mutex
	hasFinished                   sync.Cond
}

type cacheShard struct {
	cache             *valueCache
	mutex             sync.Mutex
	current, previous map[string]cacheEntry
	currentSize       int
	// previousNumber is the last update that may have written to previous.
	previousNumber, evictedNumber uint64
}

func newValueCache() *valueCache {
	c := &valueCache{
		seed:              maphash.MakeSeed(),
		shards:            make([]cacheShard, shardCount),
		maxGenerationSize: maxGenerationSize,
	}
	for index := range c.shards {
		c.shards[index].cache, c.shards[index].current = c, map[string]cacheEntry{}
	}
	c.hasFinished.L = &c.progressMutex
	return c
}

// startUpdate returns the number of the update.
func (c *valueCache) startUpdate() uint64 { return c.startedNumber.Add(1) }

func (c *valueCache) finishUpdate() {
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	c.finishedNumber.Add(1)
	c.hasFinished.Broadcast()
}

// waitForUpdate returns finishedNumber once that is at least number.
func (c *valueCache) waitForUpdate(number uint64) uint64 {
	if c.getFinishedNumber() < number {
		c.progressMutex.Lock()
		defer c.progressMutex.Unlock()
		for c.getFinishedNumber() < number {
			c.hasFinished.Wait()
		}
	}
	return c.getFinishedNumber()
}

// getFinishedNumber must precede a read of the database, which then shows at least that update.
func (c *valueCache) getFinishedNumber() uint64 { return c.finishedNumber.Load() }

// lockShard returns the shard of key. The caller must unlock it.
func (c *valueCache) lockShard(key []byte) *cacheShard {
	shard := &c.shards[maphash.Bytes(c.seed, key)%uint64(len(c.shards))]
	shard.mutex.Lock()
	return shard
}

// findValue returns isCached if value is that of key in every state from update minNumber on. Otherwise, no update
// after writtenNumber has written key.
func (c *valueCache) findValue(key []byte, minNumber uint64) (value []byte, isCached bool, writtenNumber uint64) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	entry := shard.findEntry(key)
	return entry.value, !entry.isOmitted && entry.updateNumber <= minNumber, entry.updateNumber
}

// addValue offers the value that key has in a state from update minNumber on.
func (c *valueCache) addValue(key, value []byte, minNumber uint64) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	if entry := shard.findEntry(key); entry.isOmitted && entry.updateNumber <= minNumber {
		shard.setEntry(string(key), cacheEntry{value: value, updateNumber: entry.updateNumber})
	}
}

// recordWrite copies value, which is nil for a deletion.
func (c *valueCache) recordWrite(key, value []byte) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	entry := cacheEntry{updateNumber: c.startedNumber.Load()}
	if len(value) > maxInsertedSize {
		entry.isOmitted = shard.findEntry(key).isOmitted
	}
	if value != nil && !entry.isOmitted {
		entry.value = append([]byte{}, value...)
	}
	shard.setEntry(string(key), entry)
}

// recordRangeWrite precedes the commit of writes to any keys with start <= key < end.
func (c *valueCache) recordRangeWrite(start, end []byte) {
	isInRange := func(key string, _ cacheEntry) bool { return key >= string(start) && key < string(end) }
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		maps.DeleteFunc(shard.current, isInRange)
		maps.DeleteFunc(shard.previous, isInRange)
		shard.evictedNumber = c.startedNumber.Load()
		shard.mutex.Unlock()
	}
}

// findEntry moves the entry to the current generation. For a key without one, it returns what is known of it.
func (s *cacheShard) findEntry(key []byte) cacheEntry {
	if entry, exists := s.current[string(key)]; exists {
		return entry
	}
	entry, exists := s.previous[string(key)]
	if !exists {
		return cacheEntry{updateNumber: s.evictedNumber, isOmitted: true}
	}
	s.setEntry(string(key), entry)
	return entry
}

func (s *cacheShard) setEntry(key string, entry cacheEntry) {
	if s.currentSize > s.cache.maxGenerationSize {
		s.evictedNumber, s.previousNumber = max(s.evictedNumber, s.previousNumber), s.cache.startedNumber.Load()
		s.previous, s.current, s.currentSize = s.current, make(map[string]cacheEntry, len(s.current)), 0
	}
	s.current[key] = entry
	s.currentSize += entryOverhead + len(key) + len(entry.value)
}
