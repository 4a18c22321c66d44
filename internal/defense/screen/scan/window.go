package scan

import (
	"cmp"
	"slices"
	"sync"
)

const (
	// The window check fails when recurrenceCount batches in the window have an outlier. A batch
	// stays until windowSize times its rows are committed, so small batches cannot displace it.
	windowSize      = 8
	recurrenceCount = 4
	maxEntryCount   = 64
)

// outlierWindow holds the worst outlier of each recent batch. A batch enters when it is inspected,
// so that concurrent uploads see each other.
type outlierWindow struct {
	mutex sync.Mutex
	// entries is in decreasing order of score.
	entries []windowEntry
}

type windowEntry struct {
	contentHash       uint64
	score             float64
	remainingRowCount int
}

// addBatch returns the outlier score that both the batch and recurrenceCount recent batches reach. A clean
// batch therefore never fails because of its predecessors.
func (w *outlierWindow) addBatch(contentHash uint64, rowCount int, score float64) float64 {
	added := windowEntry{contentHash, score, windowSize * rowCount}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.entries = append(slices.DeleteFunc(w.entries,
		func(entry windowEntry) bool { return entry.contentHash == added.contentHash }), added)
	slices.SortFunc(w.entries, func(a, b windowEntry) int { return cmp.Compare(b.score, a.score) })
	w.entries = w.entries[:min(len(w.entries), maxEntryCount)]
	if len(w.entries) < recurrenceCount {
		return 0
	}
	return min(score, w.entries[recurrenceCount-1].score)
}

func (w *outlierWindow) expireEntries(committedRowCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range w.entries {
		w.entries[index].remainingRowCount -= committedRowCount
	}
	w.entries = slices.DeleteFunc(w.entries, func(entry windowEntry) bool { return entry.remainingRowCount <= 0 })
}
