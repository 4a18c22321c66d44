package pebblestore

import (
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fullDiskRetryInterval = 100 * time.Millisecond

// retryingFS blocks writes while the disk is full, where Pebble would end the process. To its
// peers the replica is paused, and it resumes without recovery when space is freed. A failed
// sync is not retried, because the kernel may have dropped the data.
type retryingFS struct{ vfs.FS }

func (fs retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return openRetryingFile(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs retryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return openRetryingFile(func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs retryingFS) Rename(oldName, newName string) error {
	return retryWhileFull(func() error { return fs.FS.Rename(oldName, newName) })
}

func (fs retryingFS) Unwrap() vfs.FS { return fs.FS }

type retryingFile struct{ vfs.File }

func openRetryingFile(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := retryWhileFull(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return retryingFile{file}, nil
}

func (f retryingFile) Write(data []byte) (writtenSize int, err error) {
	err = retryWhileFull(func() error {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	return writtenSize, err
}

func retryWhileFull(operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) && !errors.Is(err, syscall.EFBIG) {
			return err
		}
		if attempt%100 == 0 {
			slog.Error("the disk is full; this coordinator is paused until space is freed", "error", err.Error())
		}
		time.Sleep(fullDiskRetryInterval)
	}
}
