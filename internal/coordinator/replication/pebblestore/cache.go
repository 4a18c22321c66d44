package pebblestore

import (
	"maps"
	"sync"
)

const (
	maxGenerationSize = 4 << 20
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
// When the current generation is full, the previous one is dropped, so that the keys of old releases do not evict
// those that every release uses.
type valueCache struct {
	mutex             sync.Mutex
	current, previous map[string]cacheEntry
	currentSize       int
	maxGenerationSize int
	// finishedNumber is the last update that the database is known to show.
	startedNumber, finishedNumber uint64
	hasFinished                   sync.Cond
	// previousNumber is the last update that may have written to previous.
	previousNumber, evictedNumber uint64
}

func newValueCache() *valueCache {
	c := &valueCache{current: map[string]cacheEntry{}, maxGenerationSize: maxGenerationSize}
	c.hasFinished.L = &c.mutex
	return c
}

// startUpdate returns the number of the update.
func (c *valueCache) startUpdate() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startedNumber++
	return c.startedNumber
}

func (c *valueCache) finishUpdate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.finishedNumber++
	c.hasFinished.Broadcast()
}

// waitForUpdate returns finishedNumber once that is at least number.
func (c *valueCache) waitForUpdate(number uint64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.finishedNumber < number {
		c.hasFinished.Wait()
	}
	return c.finishedNumber
}

// getFinishedNumber must precede a read of the database, which then shows at least that update.
func (c *valueCache) getFinishedNumber() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.finishedNumber
}

// findValue returns isCached if value is that of key in every state from update minNumber on. Otherwise, no update
// after writtenNumber has written key.
func (c *valueCache) findValue(key []byte, minNumber uint64) (value []byte, isCached bool, writtenNumber uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.findEntry(key)
	return entry.value, !entry.isOmitted && entry.updateNumber <= minNumber, entry.updateNumber
}

// addValue offers the value that key has in a state from update minNumber on.
func (c *valueCache) addValue(key, value []byte, minNumber uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.findEntry(key); entry.isOmitted && entry.updateNumber <= minNumber {
		c.setEntry(string(key), cacheEntry{value: value, updateNumber: entry.updateNumber})
	}
}

// recordWrite copies value, which is nil for a deletion.
func (c *valueCache) recordWrite(key, value []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := cacheEntry{updateNumber: c.startedNumber}
	if len(value) > maxInsertedSize {
		old := c.findEntry(key)
		entry.isOmitted = old.isOmitted
	}
	if value != nil && !entry.isOmitted {
		entry.value = append([]byte{}, value...)
	}
	c.setEntry(string(key), entry)
}

// recordRangeWrite precedes the commit of writes to any keys with start <= key < end.
func (c *valueCache) recordRangeWrite(start, end []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isInRange := func(key string, _ cacheEntry) bool { return key >= string(start) && key < string(end) }
	maps.DeleteFunc(c.current, isInRange)
	maps.DeleteFunc(c.previous, isInRange)
	c.evictedNumber = c.startedNumber
}

// findEntry moves the entry to the current generation. For a key without one, it returns what is known of it.
func (c *valueCache) findEntry(key []byte) cacheEntry {
	if entry, exists := c.current[string(key)]; exists {
		return entry
	}
	entry, exists := c.previous[string(key)]
	if !exists {
		return cacheEntry{updateNumber: c.evictedNumber, isOmitted: true}
	}
	c.setEntry(string(key), entry)
	return entry
}

func (c *valueCache) setEntry(key string, entry cacheEntry) {
	if c.currentSize > c.maxGenerationSize {
		c.evictedNumber, c.previousNumber = max(c.evictedNumber, c.previousNumber), c.startedNumber
		c.previous, c.current, c.currentSize = c.current, make(map[string]cacheEntry, len(c.current)), 0
	}
	c.current[key] = entry
	c.currentSize += entryOverhead + len(key) + len(entry.value)
}
