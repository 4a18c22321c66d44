package pebblekv

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fullDiskRetryInterval = 100 * time.Millisecond

// RetryingFS blocks writes while the disk is full. Pebble treats a failed write to its log or
// manifest as fatal, but keeps serving reads during a slow one. A failed sync is not retried,
// because the kernel may have dropped the data.
type RetryingFS struct {
	vfs.FS
	blockedCount atomic.Int32
}

// IsBlocked reports whether a write is waiting for space.
func (fs *RetryingFS) IsBlocked() bool { return fs.blockedCount.Load() > 0 }

// Create implements vfs.FS.
func (fs *RetryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openRetryingFile(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

// ReuseForWrite implements vfs.FS.
func (fs *RetryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openRetryingFile(func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

// Rename implements vfs.FS.
func (fs *RetryingFS) Rename(oldName, newName string) error {
	return fs.retryWhileFull(func() error { return fs.FS.Rename(oldName, newName) })
}

// Unwrap implements vfs.FS.
func (fs *RetryingFS) Unwrap() vfs.FS { return fs.FS }

type retryingFile struct {
	vfs.File
	fileSystem *RetryingFS
}

func (fs *RetryingFS) openRetryingFile(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := fs.retryWhileFull(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return retryingFile{file, fs}, nil
}

func (f retryingFile) Write(data []byte) (writtenSize int, err error) {
	err = f.fileSystem.retryWhileFull(func() error {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	return writtenSize, err
}

func (fs *RetryingFS) retryWhileFull(operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) && !errors.Is(err, syscall.EFBIG) {
			return err
		}
		if attempt == 0 {
			fs.blockedCount.Add(1)
			defer fs.blockedCount.Add(-1)
			processBlockedCount.Add(1)
			defer processBlockedCount.Add(-1)
		}
		if attempt%100 == 0 {
			slog.Error("the disk is full; writes wait until space is freed", "error", err.Error())
		}
		time.Sleep(fullDiskRetryInterval)
	}
}
