// Package filerecord frames files in the form in which the exchange stores them. A backup's transfers and its packs
// are both sequences of such records.
package filerecord

import (
	"encoding/binary"
	"fmt"
	"io"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
)

// Kind says what the content of a record is.
type Kind uint8

// The kinds.
const (
	KindPlain Kind = iota + 1
	// KindCompressed has the output of a batchfile.Compressor.
	KindCompressed
	// KindAbandoned has no content: the file is unreadable, and the operator has given it up.
	KindAbandoned
	// KindFailure has an error message.
	KindFailure
)

const (
	// HeaderSize is that of an encoded Header: its fields in big-endian order.
	HeaderSize = 41
	// maxSize is above the file of the largest batch.
	maxSize = 128 << 20
)

// Header precedes the content of a record.
type Header struct {
	// FileDigest and FileSize are those of the original file.
	FileDigest  digest.Digest
	FileSize    uint32
	Kind        Kind
	ContentSize uint32
}

// Record is one file.
type Record struct {
	Header
	Content []byte
}

// New returns a record that refers to content.
func New(kind Kind, fileDigest digest.Digest, fileSize int64, content []byte) Record {
	return Record{Header{fileDigest, uint32(fileSize), kind, uint32(len(content))}, content}
}

// ReadHeader returns io.EOF only at the end of a record.
func ReadHeader(input io.Reader) (header Header, _ error) {
	if err := binary.Read(input, binary.BigEndian, &header); err != nil {
		return header, err
	}
	if header.Kind < KindPlain || header.Kind > KindFailure || max(header.FileSize, header.ContentSize) > maxSize {
		return header, fmt.Errorf("a record has kind %d, file size %d and content size %d; expected a kind from %d to "+
			"%d and sizes up to %d", header.Kind, header.FileSize, header.ContentSize, KindPlain, KindFailure, maxSize)
	}
	return header, nil
}

// AppendTo appends the encoding of h to buffer.
func (h Header) AppendTo(buffer []byte) []byte {
	buffer, _ = binary.Append(buffer, binary.BigEndian, h) // It fails only for a type without a fixed size.
	return buffer
}

// Decode returns the verified original file, in a buffer from package bufferpool if the record is compressed.
func (r Record) Decode() (file []byte, err error) {
	switch r.Kind {
	case KindPlain:
		file = r.Content
	case KindCompressed:
		if file, err = batchfile.Decompress(r.Content, int(r.FileSize)); err != nil {
			return nil, fmt.Errorf("decompress the content: %w", err)
		}
	default:
		return nil, fmt.Errorf("the record has kind %d, and no file", r.Kind)
	}
	if actual := digest.Sum(file); actual != r.FileDigest || len(file) != int(r.FileSize) {
		return nil, fmt.Errorf("the content has digest %s and %d bytes; expected %s and %d",
			actual, len(file), r.FileDigest, r.FileSize)
	}
	return file, nil
}

// Verify is Decode without its result.
func (r Record) Verify() error {
	file, err := r.Decode()
	if err == nil && r.Kind == KindCompressed {
		bufferpool.Put(file)
	}
	return err
}
