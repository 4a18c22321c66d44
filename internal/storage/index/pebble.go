package index

import (
	"errors"
	"io"
	"iter"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// readError carries a failure through package kv's interfaces, which return no errors, as a panic.
type readError struct{ error }

func panicOnError(err error) {
	if err != nil {
		panic(readError{err})
	}
}

func closeOrPanic(closer io.Closer) { panicOnError(closer.Close()) }

func catchReadError(action func() error) (err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case readError:
			err = failure
		default:
			panic(failure)
		}
	}()
	return action()
}

// reader implements kv.Reader.
type reader struct{ source pebble.Reader }

func (r reader) Get(key []byte) []byte {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	panicOnError(err)
	defer closeOrPanic(closer)
	return append([]byte{}, value...)
}

func (r reader) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		panicOnError(err)
		defer closeOrPanic(iterator)
		for iterator.First(); iterator.Valid(); iterator.Next() {
			value, err := iterator.ValueAndErr()
			panicOnError(err)
			if !yield(iterator.Key(), value) {
				return
			}
		}
	}
}

// writer implements kv.ReadWriter.
type writer struct {
	reader
	batch *pebble.Batch
}

func (w writer) Set(key, value []byte) { panicOnError(w.batch.Set(key, value, nil)) }
func (w writer) Delete(key []byte)     { panicOnError(w.batch.Delete(key, nil)) }

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// retryingFileSystem blocks writes while the disk is full. Pebble treats a failed write to its
// log or manifest as fatal, but keeps serving reads during a slow one.
type retryingFileSystem struct {
	vfs.FS
	blockedCount atomic.Int32
}

func (f *retryingFileSystem) isBlocked() bool { return f.blockedCount.Load() > 0 }

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

func (f *retryingFileSystem) retryWhileFull(operation func() error) error {
	const retryInterval = 100 * time.Millisecond
	err := operation()
	if isDiskFull(err) {
		f.blockedCount.Add(1)
		defer f.blockedCount.Add(-1)
	}
	for ; isDiskFull(err); err = operation() {
		time.Sleep(retryInterval)
	}
	return err
}

func (f *retryingFileSystem) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = f.retryWhileFull(func() error {
		file, err = f.FS.Create(name, category)
		return err
	})
	return f.wrapFile(file, err)
}

func (f *retryingFileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f *retryingFileSystem) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return retryingFile{file, f}, nil
}

type retryingFile struct {
	vfs.File
	fileSystem *retryingFileSystem
}

func (f retryingFile) Write(data []byte) (writtenSize int, err error) {
	err = f.fileSystem.retryWhileFull(func() error {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	return writtenSize, err
}
