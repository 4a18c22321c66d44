package preload

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"sync"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

const (
	// layoutPrefix starts the keys of package layoutlog.
	layoutPrefix = "l/"
	// maxDeferredCount bounds the memory of deferred writes to about 500 MB.
	maxDeferredCount = 4 << 20
	transactionSize  = 1 << 16
)

// The ledger's indexes by content, release ID and file are read only to find duplicates, of which
// a generated history has none. Their keys are scattered, so each small flush of them would make
// the database rewrite a whole index.
var deferredPrefixes = []string{"rc/", "ri/", "l/f"}

func isDeferred(key []byte) bool {
	return slices.ContainsFunc(deferredPrefixes, func(prefix string) bool { return bytes.HasPrefix(key, []byte(prefix)) })
}

// write sets a key, or deletes it if value is nil.
type write struct {
	key   string
	value []byte
}

// writeBuffer is a kv.ReadWriter that copies its writes to several stores in the background.
type writeBuffer struct {
	stores     []core.Store
	stored     kv.Reader
	hasLayouts bool
	// In these maps, a nil value is an absent key. clean caches reads.
	dirty, flushing, clean map[string][]byte
	deferred               []write
	flushes                sync.WaitGroup
}

func newWriteBuffer(stores []core.Store, hasLayouts bool) *writeBuffer {
	return &writeBuffer{stores: stores, stored: core.NewStateReader(stores[0]), hasLayouts: hasLayouts, dirty: map[string][]byte{}, clean: map[string][]byte{}}
}

func (b *writeBuffer) Get(key []byte) []byte {
	for _, layer := range []map[string][]byte{b.dirty, b.clean, b.flushing} {
		if value, isFound := layer[string(key)]; isFound {
			return value
		}
	}
	if isDeferred(key) {
		return nil
	}
	value := b.stored.Get(key)
	b.clean[string(key)] = value
	return value
}

func (b *writeBuffer) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	b.flushWrites()
	return b.stored.Scan(start, end)
}

func (b *writeBuffer) Set(key, value []byte) {
	switch {
	case !b.hasLayouts && bytes.HasPrefix(key, []byte(layoutPrefix)):
	case isDeferred(key):
		b.deferred = append(b.deferred, write{string(key), bytes.Clone(value)})
	default:
		b.dirty[string(key)] = append([]byte{}, value...)
	}
}

func (b *writeBuffer) Delete(key []byte) { b.dirty[string(key)] = nil }

func (b *writeBuffer) flushWrites() {
	b.startFlush(0)
	b.flushes.Wait()
}

// startFlush also commits the deferred writes, if there are at least minDeferredCount.
func (b *writeBuffer) startFlush(minDeferredCount int) {
	var writes []write
	if len(b.deferred) >= minDeferredCount {
		writes, b.deferred = b.deferred, nil
	}
	b.flushes.Wait()
	dirty := b.dirty
	b.flushing, b.dirty = dirty, make(map[string][]byte, len(dirty))
	clear(b.clean)
	b.flushes.Go(func() {
		for key, value := range dirty {
			writes = append(writes, write{key, value})
		}
		slices.SortFunc(writes, func(a, b write) int { return strings.Compare(a.key, b.key) })
		for _, store := range b.stores {
			b.flushes.Go(func() { commitWrites(store, writes) })
		}
	})
}

func commitWrites(store core.Store, writes []write) {
	for chunk := range slices.Chunk(writes, transactionSize) {
		store.Update(true, func(transaction core.Transaction) {
			state := core.NewStateWriter(transaction)
			for _, pending := range chunk {
				if pending.value == nil {
					state.Delete([]byte(pending.key))
				} else {
					state.Set([]byte(pending.key), pending.value)
				}
			}
		})
	}
}
