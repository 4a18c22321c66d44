package preload

import (
	"slices"
	"strings"
	"sync"

	"cirrus.example/cirrus/internal/base/kv"
)

const (
	// maxDeferredCount bounds the memory of deferred writes to about 1 GB.
	maxDeferredCount = 8 << 20
	transactionSize  = 1 << 16
	// maxQueuedCount lets the chunks continue while the deferred writes are committed.
	maxQueuedCount = 256
)

// The keys of the indexes by content, release ID and file are scattered, so each small commit of them
// would make the database rewrite a whole index. No key among them is written twice.
var deferredPrefixes = []string{"rc/", "ri/", "l/f", "f/", "x1/r"}

func sortPairs(pairs []pair) {
	slices.SortFunc(pairs, func(a, b pair) int { return strings.Compare(a.key, b.key) })
}

func setPairs(store kv.ReadWriter, pairs []pair) error {
	for _, written := range pairs {
		store.Set([]byte(written.key), written.value)
	}
	return nil
}

// pairWriter commits pairs in the background.
type pairWriter struct {
	deferred []pair
	queue    chan []pair
	sorts    sync.WaitGroup
	// close commits the remaining pairs, and returns the first error.
	close func() error
}

func newPairWriter(commit func([]pair) error) *pairWriter {
	w := &pairWriter{queue: make(chan []pair, maxQueuedCount)}
	result := make(chan error)
	go func() {
		var err error
		for pairs := range w.queue {
			for part := range slices.Chunk(pairs, transactionSize) {
				if err == nil {
					err = commit(part)
				}
			}
		}
		result <- err
	}()
	w.close = sync.OnceValue(func() error {
		w.startSort()
		w.sorts.Wait()
		close(w.queue)
		return <-result
	})
	return w
}

func (w *pairWriter) addPairs(pairs []pair) {
	var immediate []pair
	for _, added := range pairs {
		if hasAnyPrefix(added.key, deferredPrefixes...) {
			w.deferred = append(w.deferred, added)
		} else {
			immediate = append(immediate, added)
		}
	}
	w.queue <- immediate
	if len(w.deferred) >= maxDeferredCount {
		w.startSort()
	}
}

func (w *pairWriter) startSort() {
	pairs := w.deferred
	w.deferred = nil
	w.sorts.Wait()
	w.sorts.Go(func() {
		sortPairs(pairs)
		w.queue <- pairs
	})
}
