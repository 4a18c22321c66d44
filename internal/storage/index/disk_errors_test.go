package index

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv/pebblekv"
)

const storedRecordCount = 30

// createIndex leaves records in a table and in the log.
func createIndex(t *testing.T) (directory string) {
	directory = t.TempDir()
	index := openIndex(t, directory, "label")
	for number := range storedRecordCount {
		if appendRecord(t, index, number); number == storedRecordCount/2 {
			require.NoError(t, index.database.Flush())
		}
	}
	require.NoError(t, index.Close())
	return directory
}

func openWithFaults(directory string, inject errorfs.InjectorFunc) (*Index, error) {
	return openWithOptions(directory, "label", func(options *pebble.Options) {
		options.FS.(*pebblekv.RetryingFS).FS = errorfs.Wrap(vfs.Default, inject)
	})
}

func TestOneFailedReadKeepsTheContent(t *testing.T) {
	original := createIndex(t)
	for _, cause := range []syscall.Errno{syscall.ENFILE, syscall.EIO, syscall.EACCES} {
		t.Run(cause.Error(), func(t *testing.T) {
			t.Parallel()
			for failingCall, hasFailed := int64(1), true; hasFailed; failingCall++ {
				directory := t.TempDir()
				require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
				var callCount atomic.Int64
				var isOpening, isOpen atomic.Bool
				isOpening.Store(true)
				var failed atomic.Pointer[errorfs.Op]
				index, err := openWithFaults(directory, func(op errorfs.Op) error {
					isRead := op.Kind.ReadOrWrite() == errorfs.OpIsRead && op.Kind != errorfs.OpGetDiskUsage
					// Pebble crashes if Open fails after it has flushed the log.
					if op.Kind == errorfs.OpCreate {
						isOpening.Store(false)
					}
					if isRead && (isOpening.Load() || isOpen.Load()) && callCount.Add(1) == failingCall {
						failed.Store(&op)
						return &os.PathError{Op: "read", Path: op.Path, Err: cause}
					}
					return nil
				})
				require.True(t, err == nil || errors.Is(err, cause), "%v", err)
				if isOpen.Store(true); err == nil {
					for range 2 { // The second use would discard the content.
						_, _ = countRecords(t, index)
					}
					_ = index.Close() // It may report the failed read.
				}
				hasFailed = failed.Load() != nil
				index = openIndex(t, directory, "label")
				recordCount, err := countRecords(t, index)
				require.NoError(t, err)
				require.Equal(t, storedRecordCount, recordCount, "after the failure of %+v", failed.Load())
				require.NoError(t, index.Close())
			}
		})
	}
}

func TestBadSectorEmptiesTheIndex(t *testing.T) {
	for _, name := range []string{"MANIFEST", ".log", ".sst"} {
		directory := createIndex(t)
		index, err := openWithFaults(directory, func(op errorfs.Op) error {
			isRead := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
			if isRead && strings.Contains(strings.TrimPrefix(op.Path, directory), name) {
				return fmt.Errorf("read %s: %w", op.Path, syscall.EIO)
			}
			return nil
		})
		require.NoError(t, err, name)
		recordCount, err := countRecords(t, index)
		require.NoError(t, err, name)
		require.Zero(t, recordCount, name)
		require.NoError(t, index.Close())
	}
}
