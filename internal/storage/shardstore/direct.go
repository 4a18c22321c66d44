package shardstore

import (
	"errors"
	"os"
	"syscall"
)

// directFile repeats a refused direct transfer through the page cache. Some file systems accept
// O_DIRECT, but need a larger alignment than blockSize.
type directFile struct{ file *os.File }

func (f directFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.transferBlocks(f.file.ReadAt, buffer, offset)
}

func (f directFile) WriteAt(buffer []byte, offset int64) (int, error) {
	return f.transferBlocks(f.file.WriteAt, buffer, offset)
}

func (f directFile) transferBlocks(
	transfer func([]byte, int64) (int, error),
	buffer []byte,
	offset int64,
) (int, error) {
	if count, err := transfer(buffer, offset); !errors.Is(err, syscall.EINVAL) {
		return count, err
	}
	setDirectIO(f.file, false)
	return transfer(buffer, offset)
}
