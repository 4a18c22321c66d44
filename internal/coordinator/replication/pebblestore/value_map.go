package pebblestore

const (
	maxGenerationSize = 16 << 20
	// entryOverhead is about the size of a map entry.
	entryOverhead = 96
)

// cacheEntry holds a nil value for an absent key.
type cacheEntry struct {
	value []byte
	// commitCount belongs to readCache.
	commitCount uint64
}

// valueMap is a map of bounded size. When its current generation is full, it drops the previous one,
// so that the keys of old releases do not evict those that every release uses.
type valueMap struct {
	current, previous map[string]cacheEntry
	currentSize       int
}

// findEntry moves the entry to the current generation.
func (m *valueMap) findEntry(key []byte) (cacheEntry, bool) {
	entry, exists := m.current[string(key)]
	if exists {
		return entry, true
	}
	entry, exists = m.previous[string(key)]
	if exists {
		m.setEntry(string(key), entry)
	}
	return entry, exists
}

func (m *valueMap) setEntry(key string, entry cacheEntry) {
	if m.current == nil || m.currentSize > maxGenerationSize {
		m.previous = m.current
		m.current = make(map[string]cacheEntry, len(m.previous))
		m.currentSize = 0
	}
	m.current[key] = entry
	m.currentSize += entryOverhead + len(key) + len(entry.value)
}

func (m *valueMap) deleteEntry(key string) {
	delete(m.current, key)
	delete(m.previous, key)
}
