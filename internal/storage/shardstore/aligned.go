package shardstore

import (
	"io"

	"cirrus.example/cirrus/internal/base/directio"
)

const (
	hugePageSize    = 2 << 20
	writeBufferSize = 8 << 20
)

// alignedWriter gathers records in aligned memory, as direct I/O requires. A bufio.Writer would
// pass large parts through unaligned.
type alignedWriter struct {
	target io.Writer
	buffer []byte
	err    error
}

func newAlignedWriter() alignedWriter {
	buffer := directio.AlignBuffer(make([]byte, writeBufferSize+hugePageSize), hugePageSize)[:writeBufferSize]
	adviseHugePages(buffer)
	return alignedWriter{buffer: buffer[:0:writeBufferSize]}
}

func (w *alignedWriter) reset(target io.Writer) {
	w.target = target
	w.buffer = w.buffer[:0]
	w.err = nil
}

func (w *alignedWriter) appendParts(parts ...[]byte) {
	for _, part := range parts {
		for len(part) > 0 {
			count := min(len(part), cap(w.buffer)-len(w.buffer))
			w.buffer = append(w.buffer, part[:count]...)
			part = part[count:]
			if len(part) > 0 && w.flush() != nil {
				return
			}
		}
	}
}

// flush returns the first error since reset.
func (w *alignedWriter) flush() error {
	if w.err == nil {
		_, w.err = w.target.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
	return w.err
}
