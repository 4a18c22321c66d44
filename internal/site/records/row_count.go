package records

import (
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/site/records/source"
)

// countedInputDivisor is the share of the row limit from which an input is counted before more of it is held in memory.
// A smaller input is read only once.
const countedInputDivisor = 10

// checkRecordCount refuses files that have more than limit records in all, and keeps none in memory. It skips what
// cannot be read twice or at all, which the read of the rows reports.
func (in *input) checkRecordCount(paths []string, limit int) error {
	var count atomic.Int64
	checkCount := func() error { return checkRowCount(int(min(count.Load(), int64(limit)+1)), limit) }
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || checkCount() != nil {
			continue
		}
		table, err := source.Open(path, in.getMainOptions())
		if err != nil {
			continue
		}
		count.Add(int64(table.RowCount))
		var decoders errgroup.Group
		decoders.SetLimit(runtime.GOMAXPROCS(0))
		if table.RowCount == 0 {
			_ = table.ReadBlocks(nil, func(decode func() *source.Block) error {
				decoders.Go(func() error {
					count.Add(int64(len(decode().Lines)))
					return nil
				})
				return checkCount()
			})
		}
		_ = decoders.Wait() // No decoder fails.
		table.Close()
	}
	return checkCount()
}
