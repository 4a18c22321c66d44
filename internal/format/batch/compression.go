package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/huffman"
)

// A compressed upload is a series of chunks, each about one column. A chunk is a 16-bit little-endian size and that many
// bytes: one byte that is repeated, or a Huffman table and four streams as in Zstandard's literals. After a size of zero,
// the chunk follows as it is. Independent rows have no matches that a dictionary coder could use.
const (
	minChunkSize, maxChunkSize = 4 << 10, 60 << 10
	chunkHeaderSize            = 2
)

var (
	chunkEncoders = sync.Pool{New: func() any { return new(chunkEncoder) }}
	chunkDecoders = sync.Pool{New: func() any { return new(chunkDecoder) }}
)

func getChunkSize(rowCount int) int { return min(max(rowCount, minChunkSize), maxChunkSize) }

// CompressUpload returns a smaller form of the content of an Upload, in a buffer from package bufferpool. It returns nil
// if it would save less than a twentieth.
func CompressUpload(content []byte, rowCount int) []byte {
	encoder := chunkEncoders.Get().(*chunkEncoder)
	defer chunkEncoders.Put(encoder)
	output := bufferpool.Get(len(content))[:0]
	for chunk := range slices.Chunk(content, getChunkSize(rowCount)) {
		coded := encoder.encodeChunk(chunk)
		size := len(coded)
		if size == 0 {
			coded = chunk
		}
		if len(output)+chunkHeaderSize+len(coded) > len(content)-len(content)/20 {
			bufferpool.Put(output)
			return nil
		}
		output = append(binary.LittleEndian.AppendUint16(output, uint16(size)), coded...)
	}
	return output
}

type chunkEncoder struct {
	scratch huff0.Scratch
	coded   [2 * maxChunkSize]byte
}

// encodeChunk returns nil if chunk is to be sent as it is. The result is valid until the next call.
func (e *chunkEncoder) encodeChunk(chunk []byte) []byte {
	code, err := huffman.NewCode(chunk, &e.scratch)
	if errors.Is(err, huff0.ErrUseRLE) {
		return chunk[:1]
	} else if err != nil {
		return nil
	}
	if coded := code.EncodeBlock(e.coded[:], chunk); len(coded) < len(chunk) {
		return coded
	}
	return nil
}

type chunkDecoder struct {
	scratch      huff0.Scratch
	coded, chunk [maxChunkSize]byte
}

// Decompressor reverses CompressUpload for untrusted input. The caller must call Close.
type Decompressor struct {
	input                    io.Reader
	decoder                  *chunkDecoder
	chunkSize, remainingSize int
	unread                   []byte
	isCorrupt                bool
}

// NewDecompressor returns a reader of the size bytes of an upload of rowCount rows.
func NewDecompressor(input io.Reader, size, rowCount int) *Decompressor {
	return &Decompressor{
		input:         input,
		decoder:       chunkDecoders.Get().(*chunkDecoder),
		chunkSize:     getChunkSize(rowCount),
		remainingSize: size,
	}
}

func (d *Decompressor) Read(output []byte) (int, error) {
	if len(d.unread) == 0 {
		if d.remainingSize == 0 {
			return 0, io.EOF
		}
		chunk := d.decoder.chunk[:min(d.chunkSize, d.remainingSize)]
		// Decoding into output saves a copy, and makes the one below do nothing.
		if len(output) >= len(chunk) {
			chunk = output[:len(chunk)]
		}
		if err := d.decoder.readChunk(d.input, chunk); err != nil {
			d.isCorrupt = errors.Is(err, errCorruptChunk)
			return 0, err
		}
		d.unread, d.remainingSize = chunk, d.remainingSize-len(chunk)
	}
	count := copy(output, d.unread)
	d.unread = d.unread[count:]
	return count, nil
}

// Close recycles the buffers.
func (d *Decompressor) Close() { chunkDecoders.Put(d.decoder) }

// IsCorrupt reports whether Read failed on input that has arrived.
func (d *Decompressor) IsCorrupt() bool { return d.isCorrupt }

var errCorruptChunk = errors.New("a compressed chunk is malformed")

func (d *chunkDecoder) readChunk(input io.Reader, chunk []byte) error {
	if _, err := io.ReadFull(input, d.coded[:chunkHeaderSize]); err != nil {
		return err
	}
	size := int(binary.LittleEndian.Uint16(d.coded[:]))
	if size == 0 {
		_, err := io.ReadFull(input, chunk)
		return err
	} else if size > len(chunk) {
		return fmt.Errorf("%w: it has %d bytes; the limit is %d", errCorruptChunk, size, len(chunk))
	}
	coded := d.coded[:size]
	if _, err := io.ReadFull(input, coded); err != nil {
		return err
	}
	if size == 1 {
		for index := range chunk {
			chunk[index] = coded[0]
		}
		return nil
	}
	_, streams, err := huff0.ReadTable(coded, &d.scratch)
	if err == nil {
		// It fails unless the streams fill the capacity.
		_, err = d.scratch.Decoder().Decompress4X(chunk[:0:len(chunk)], streams)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errCorruptChunk, err)
	}
	return nil
}
