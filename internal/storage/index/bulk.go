package index

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// OpenForBulkLoad is Open for a writer that may take several cores and a gigabyte of memory.
func OpenForBulkLoad(directory, label string) (*Index, error) {
	return openWithOptions(directory, label, func(options *pebble.Options) {
		options.MemTableSize = 256 << 20
		options.MemTableStopWritesThreshold = 4
		options.L0StopWritesThreshold = 1000
		options.CompactionConcurrencyRange = func() (int, int) { return 8, 8 }
	})
}

// WaitForCompactions leaves the next Open no work from a bulk load.
func (i *Index) WaitForCompactions() error {
	const pollInterval = 100 * time.Millisecond
	return i.useDatabase(func() error {
		err := i.database.Flush()
		for isBusy := err == nil; isBusy; isBusy = i.database.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(pollInterval)
		}
		return err
	})
}
