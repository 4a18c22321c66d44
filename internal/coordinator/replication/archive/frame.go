package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// A frame is the 32-bit size and CRC-32C of a record, and the record.
const (
	headerSize    = 8
	maxRecordSize = protocol.MaxLedgerFrameSize
)

var (
	recordFormat = codec.Format{Name: "cirrus ledger archive", Version: 1}
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)

	errDamaged = errors.New("the ledger archive is truncated or damaged")
)

// Frame is the unit in which an archive is sent and stored.
type Frame struct {
	// End is the position after the frame. It is zero while the snapshot is incomplete.
	End protocol.ArchivePosition
	// Payload is opaque to storage nodes.
	Payload []byte

	encodedSize int64
}

// Encode returns the stored form of the frame.
func (f *Frame) Encode() []byte {
	record := recordFormat.Marshal(f)
	encoded := make([]byte, 0, headerSize+len(record))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(record)))
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.Checksum(record, castagnoli))
	return append(encoded, record...)
}

// ReadFrames yields the frames of input, until its end or the first error.
func ReadFrames(input io.Reader) iter.Seq2[*Frame, error] {
	return func(yield func(*Frame, error) bool) {
		for {
			frame, err := readFrame(input)
			if errors.Is(err, io.EOF) || !yield(frame, err) || err != nil {
				return
			}
		}
	}
}

// readFrame returns io.EOF only between frames.
func readFrame(input io.Reader) (*Frame, error) {
	var header [headerSize]byte
	_, err := io.ReadFull(input, header[:])
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errDamaged
	}
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size == 0 || size > maxRecordSize {
		return nil, errDamaged
	}
	record := make([]byte, size)
	_, err = io.ReadFull(input, record)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errDamaged
	}
	if err != nil {
		return nil, err
	}
	if crc32.Checksum(record, castagnoli) != binary.BigEndian.Uint32(header[4:]) {
		return nil, errDamaged
	}
	var decoded struct {
		End     protocol.ArchivePosition
		Payload codec.BorrowedBytes
	}
	if err := recordFormat.Unmarshal(record, &decoded); err != nil {
		return nil, fmt.Errorf("read the ledger archive: %w", err)
	}
	return &Frame{decoded.End, decoded.Payload, headerSize + int64(size)}, nil
}
