package index

import (
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
)

// inodeLimitFS creates no file in a directory that has maxFileCount files.
type inodeLimitFS struct {
	vfs.FS
	maxFileCount atomic.Int64
}

func (fs *inodeLimitFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if names, _ := fs.List(filepath.Dir(name)); int64(len(names)) >= fs.maxFileCount.Load() {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

func TestIndexStaysReadOnlyWithTooFewInodes(t *testing.T) {
	directory := t.TempDir()
	index := openIndex(t, directory, "label")
	appendRecord(t, index, 0)
	require.NoError(t, index.Close())
	fileSystem := &inodeLimitFS{FS: vfs.Default}
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	fileSystem.maxFileCount.Store(int64(len(names) + 1))
	index.databaseMutex.Lock()
	index.fileSystem.FS = fileSystem
	require.NoError(t, index.openReadOnly())
	index.databaseMutex.Unlock()

	result := make(chan error, 1)
	go func() {
		result <- index.Update(func(store kv.ReadWriter) error {
			store.Set([]byte("a"), nil)
			return nil
		})
	}()
	require.Eventually(t, func() bool { return len(result) > 0 || index.IsBlocked() }, time.Minute, time.Millisecond)
	require.False(t, index.IsBlocked(), "Pebble waits for an inode, which blocks every read")
	require.ErrorIs(t, <-result, ErrDiskFull)

	fileSystem.maxFileCount.Store(1000)
	appendRecord(t, index, 1)
	recordCount, err := countRecords(t, index)
	require.NoError(t, err)
	require.Equal(t, 2, recordCount)
	require.NoError(t, index.Close())
}
