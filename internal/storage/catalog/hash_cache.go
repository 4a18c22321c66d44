package catalog

import (
	"encoding/binary"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// cachedHashCount covers the last 32,768 entries, in 3 MiB.
const cachedHashCount = 1 << 16

// hashCache holds stored hashes of the pool log. Each proof reads about 20, mostly the same ones, and none changes
// until the index is replaced.
type hashCache struct {
	mutex sync.Mutex
	slots [cachedHashCount]cachedHash
}

type cachedHash struct {
	// generation is that of the catalog's index, and zero in an unused slot.
	generation, index uint64
	hash              tlog.Hash
}

// cachingReader must wrap a snapshot, because an update that fails may have written other hashes. It can return a
// hash of a later version than the snapshot's, which package poollog does not ask for.
type cachingReader struct {
	kv.Reader
	cache      *hashCache
	generation uint64
}

// Get implements kv.Reader.
func (r cachingReader) Get(key []byte) []byte {
	const prefixSize = len(poollog.HashPrefix)
	if len(key) != prefixSize+8 || string(key[:prefixSize]) != poollog.HashPrefix {
		return r.Reader.Get(key)
	}
	index := binary.BigEndian.Uint64(key[prefixSize:])
	slot := &r.cache.slots[index%cachedHashCount]
	r.cache.mutex.Lock()
	cached := *slot
	r.cache.mutex.Unlock()
	if cached.generation == r.generation && cached.index == index {
		return cached.hash[:]
	}
	value := r.Reader.Get(key)
	if len(value) == tlog.HashSize {
		r.cache.mutex.Lock()
		*slot = cachedHash{r.generation, index, tlog.Hash(value)}
		r.cache.mutex.Unlock()
	}
	return value
}
