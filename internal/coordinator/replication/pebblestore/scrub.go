package pebblestore

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/kv/pebblekv"
)

// VerifyTables checks every block of the table files as the medium holds it, at the limiter's rate in
// bytes. An iterator would read the block cache or the page cache, which hide corruption until a restart.
func (s *Store) VerifyTables(ctx context.Context, limiter *rate.Limiter) {
	for _, path := range s.listTablePaths() {
		err := s.verifyTable(ctx, path, limiter)
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, fs.ErrNotExist) && !slices.Contains(s.listTablePaths(), path):
			// A compaction has replaced the table.
		case pebblekv.IsCorruption(err):
			s.monitor.reportCorruption(err)
		default:
			s.monitor.checkError(err)
		}
	}
}

// listTablePaths omits a table that is still being written.
func (s *Store) listTablePaths() (paths []string) {
	levels, err := s.database.SSTables()
	s.monitor.checkError(err)
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, filepath.Join(s.monitor.path, table.BackingSSTNum.String()+".sst"))
	}
	return paths
}

func (s *Store) verifyTable(ctx context.Context, path string, limiter *rate.Limiter) error {
	file, err := (&pebblekv.RetryingFS{FS: vfs.Default}).Open(path)
	if err != nil {
		return err
	}
	_ = durable.DropPageCache(file) // After a failure, the scrub still verifies the cached pages.
	readable, err := sstable.NewSimpleReadable(pacedFile{file, ctx, limiter})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := makeOptions(vfs.Default, s.monitor)
	options.EnsureDefaults()
	reader, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

type pacedFile struct {
	vfs.File
	ctx     context.Context
	limiter *rate.Limiter
}

func (f pacedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	// WaitN would also fail short of a deadline, which would pass for corruption.
	reservation := f.limiter.ReserveN(time.Now(), min(len(buffer), f.limiter.Burst()))
	select {
	case <-time.After(reservation.Delay()):
		return f.File.ReadAt(buffer, offset)
	case <-f.ctx.Done():
		return 0, f.ctx.Err()
	}
}
