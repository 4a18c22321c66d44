package pebblekv

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"cirrus.example/cirrus/internal/base/diskerror"
)

const (
	retryInterval = 100 * time.Millisecond
	// logCategory is Pebble's category of the write-ahead log.
	logCategory = "pebble-wal"
)

// RetryingFS blocks calls while the disk is full, or the process lacks descriptors or memory. Pebble treats a failed
// write to its log or manifest as fatal, but keeps serving reads during a slow one. A failed sync is not retried,
// because the kernel may have dropped the data.
type RetryingFS struct {
	vfs.FS
	blockedCount atomic.Int32
	// logger is set while a database is open.
	logger atomic.Pointer[pebble.Logger]
}

// OpenDatabase is pebble.Open for options whose FS is fs. Afterwards, a failed write of the log goes to the logger's
// Fatalf before Pebble sees it, because Pebble would panic in whichever goroutine commits next.
//
// After an error that is not IsCorruption, the process must end: Pebble may have left a compaction running.
func (fs *RetryingFS) OpenDatabase(path string, options *pebble.Options) (*pebble.DB, error) {
	fs.logger.Store(nil)
	database, err := pebble.Open(path, options)
	if err == nil {
		fs.logger.Store(&options.Logger)
	}
	return database, err
}

// IsCorruption reports whether err from opening or reading a database concerns its content. Pebble does not mark all
// such errors, and marks some that are not. So this is every error but the operating system's, plus a missing file and
// a bad sector.
func IsCorruption(err error) bool {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	return err != nil && (!isSystemError || errno == syscall.ENOENT || errors.Is(err, diskerror.ErrBadSector))
}

// IsBlocked reports whether a call is waiting for space, descriptors or memory.
func (fs *RetryingFS) IsBlocked() bool { return fs.blockedCount.Load() > 0 }

// Create implements vfs.FS.
func (fs *RetryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(name, category == logCategory, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

// ReuseForWrite implements vfs.FS.
func (fs *RetryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// A repeat of the whole call would not find oldName.
	if err := fs.checkWrite(category == logCategory, fs.Rename(oldName, newName)); err != nil {
		return nil, err
	}
	return fs.openFile(newName, category == logCategory, func() (vfs.File, error) {
		return fs.OpenReadWrite(newName, category)
	})
}

// Open implements vfs.FS.
func (fs *RetryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openFile(name, false, func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

// OpenDir implements vfs.FS. The creation of a log includes a sync of its directory.
func (fs *RetryingFS) OpenDir(name string) (vfs.File, error) {
	return fs.openFile(name, true, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

// Rename implements vfs.FS.
func (fs *RetryingFS) Rename(oldName, newName string) error {
	return fs.retryWhileBlocked(func() error { return fs.FS.Rename(oldName, newName) })
}

// Unwrap implements vfs.FS.
func (fs *RetryingFS) Unwrap() vfs.FS { return fs.FS }

type retryingFile struct {
	vfs.File
	fileSystem *RetryingFS
	directory  string
	isLog      bool
}

func (fs *RetryingFS) openFile(name string, isLog bool, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := fs.retryWhileBlocked(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, fs.checkWrite(isLog, err)
	}
	return &retryingFile{file, fs, fs.PathDir(name), isLog}, nil
}

func (fs *RetryingFS) checkWrite(isLog bool, err error) error {
	if logger := fs.logger.Load(); err != nil && isLog && logger != nil {
		(*logger).Fatalf("write the log: %v", err)
	}
	return err
}

func (f *retryingFile) Read(buffer []byte) (size int, err error) {
	err = diskerror.RetryRead(f.directory, func() (err error) {
		size, err = f.File.Read(buffer)
		return err
	})
	return size, err
}

func (f *retryingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return diskerror.RetryingReader{File: f.File, Directory: f.directory}.ReadAt(buffer, offset)
}

func (f *retryingFile) Write(data []byte) (writtenSize int, err error) {
	err = f.fileSystem.retryWhileBlocked(func() error {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	return writtenSize, f.fileSystem.checkWrite(f.isLog, err)
}

func (f *retryingFile) Sync() error { return f.fileSystem.checkWrite(f.isLog, f.File.Sync()) }

func (f *retryingFile) SyncData() error { return f.fileSystem.checkWrite(f.isLog, f.File.SyncData()) }

func (f *retryingFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.fileSystem.checkWrite(f.isLog, err)
}

func (fs *RetryingFS) retryWhileBlocked(operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if err == nil || (!diskerror.IsFull(err) && !diskerror.IsExhausted(err)) {
			return err
		}
		if attempt == 0 {
			fs.blockedCount.Add(1)
			defer fs.blockedCount.Add(-1)
			processBlockedCount.Add(1)
			defer processBlockedCount.Add(-1)
		}
		if attempt%100 == 0 && diskerror.IsFull(err) {
			slog.Error("the disk is full; writes wait until space is freed", "error", err.Error())
		} else if attempt%100 == 0 {
			slog.Error("the database waits for descriptors or memory", "error", err.Error())
		}
		time.Sleep(retryInterval)
	}
}
