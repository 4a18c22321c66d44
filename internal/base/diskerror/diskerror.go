// Package diskerror decides, for every store, what an error of the operating system says about the stored data.
//
// Only ErrBadSector shows damage. After any other error, a store must keep its files. See journal/disk-errors.md.
package diskerror

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/base/durable"
)

const (
	readAttemptCount = 3
	readRetryDelay   = 50 * time.Millisecond
)

// ErrBadSector marks a read that keeps failing while the rest of its disk works.
var ErrBadSector = errors.New("the data is unreadable")

func matchesAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// IsFull reports a lack of space.
func IsFull(err error) bool { return matchesAny(err, syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG) }

// IsExhausted reports a lack of descriptors or memory.
func IsExhausted(err error) bool {
	return matchesAny(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM)
}

// isDeviceError includes the codes of a medium error under direct I/O, and of a file system's checksums.
func isDeviceError(err error) bool {
	return matchesAny(err, syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG)
}

// IsTransient reports that the same call may succeed later.
func IsTransient(err error) bool {
	return IsFull(err) || IsExhausted(err) || (isDeviceError(err) && !errors.Is(err, ErrBadSector))
}

// RetryRead calls read, which reads a file in directory, again after an error of the device. The result is ErrBadSector
// if each attempt fails although a probe of the disk succeeds before it, which rules out an outage of the whole disk.
func RetryRead(directory string, read func() error) error {
	err := read()
	for attempt := 1; isDeviceError(err); attempt++ {
		if attempt == readAttemptCount {
			return fmt.Errorf("%w: %w", ErrBadSector, err)
		}
		time.Sleep(readRetryDelay)
		isDiskWorking := probeDisk(directory) == nil
		if err = read(); !isDiskWorking {
			break
		}
	}
	return err
}

// probeDisk writes one byte, and reads it from the device.
func probeDisk(directory string) error {
	file, err := os.CreateTemp(directory, ".read-probe-*")
	if err != nil {
		return err
	}
	removeError := os.Remove(file.Name())
	content := []byte{1}
	_, writeError := file.Write(content)
	syncError := durable.DropPageCache(file)
	_, readError := file.ReadAt(content, 0)
	return errors.Join(removeError, writeError, syncError, readError, file.Close())
}

// RetryingReader applies RetryRead to each read of File, which is in Directory.
type RetryingReader struct {
	File      io.ReaderAt
	Directory string
}

// ReadAt implements io.ReaderAt.
func (r RetryingReader) ReadAt(buffer []byte, offset int64) (size int, err error) {
	err = RetryRead(r.Directory, func() (err error) {
		size, err = r.File.ReadAt(buffer, offset)
		return err
	})
	return size, err
}
