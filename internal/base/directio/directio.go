// Package directio reads and writes files without the page cache, which costs more processor time than the transfer.
package directio

import (
	"errors"
	"io"
	"os"
	"syscall"
	"unsafe"

	"cirrus.example/cirrus/internal/base/bufferpool"
)

const (
	// BlockSize is the alignment of offsets, sizes and memory that most file systems require.
	BlockSize      = 4096
	copyBufferSize = 4 << 20
)

// AlignBuffer returns the part of buffer that starts at a multiple of alignment in memory.
func AlignBuffer(buffer []byte, alignment uintptr) []byte {
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%alignment:]
}

// File repeats a refused direct transfer through the page cache. Some file systems accept
// O_DIRECT, but need a larger alignment than BlockSize.
type File struct{ file *os.File }

// NewFile sets the mode of file. It remains buffered on a file system that refuses direct transfers.
func NewFile(file *os.File, isDirect bool) File {
	setDirectIO(file, isDirect)
	return File{file}
}

// ReadAt implements io.ReaderAt.
func (f File) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.transferBlocks(f.file.ReadAt, buffer, offset)
}

// WriteAt implements io.WriterAt.
func (f File) WriteAt(buffer []byte, offset int64) (int, error) {
	return f.transferBlocks(f.file.WriteAt, buffer, offset)
}

func (f File) transferBlocks(transfer func([]byte, int64) (int, error), buffer []byte, offset int64) (int, error) {
	if count, err := transfer(buffer, offset); !errors.Is(err, syscall.EINVAL) {
		return count, err
	}
	setDirectIO(f.file, false)
	return transfer(buffer, offset)
}

// Copy writes content to the start of file. Only an incomplete last block passes through the page cache.
func Copy(file *os.File, content *io.SectionReader) error {
	buffer := bufferpool.Get(copyBufferSize + BlockSize)
	defer bufferpool.Put(buffer)
	alignedSize := content.Size() &^ (BlockSize - 1)
	blocks := io.NewSectionReader(content, 0, alignedSize)
	output := io.NewOffsetWriter(NewFile(file, true), 0)
	size, err := io.CopyBuffer(output, blocks, AlignBuffer(buffer, BlockSize)[:copyBufferSize])
	if err == nil {
		setDirectIO(file, false)
		_, err = io.CopyN(output, io.NewSectionReader(content, size, content.Size()-size), content.Size()-size)
	}
	return err
}
