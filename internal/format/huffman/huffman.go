// Package huffman writes the four-stream Huffman blocks of Zstandard (RFC 8878, section 4.2), which package huff0
// decodes. That package's encoder is slower, and counts the symbols of every block even when it reuses a table.
package huffman

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/klauspost/compress/huff0"
)

const (
	streamCount = 4
	// jumpTableSize covers the sizes of all streams but the last.
	jumpTableSize = 2 * (streamCount - 1)
	maxCodeLength = 11
	// lengthBits is the width of the length in an entry of a code.
	lengthBits = 4
	lengthMask = 1<<lengthBits - 1
	// symbolGroupSize is a multiple of the symbols between two flushes, in each implementation.
	symbolGroupSize = 20
	// minBlockSize gives each stream a symbol.
	minBlockSize = 32
)

// Code is immutable.
type Code struct {
	header []byte
	// entries holds each symbol's code word above its length.
	entries [256]uint16
}

// countSymbols spreads the symbols over four histograms, because the increments of one counter wait for each other.
func countSymbols(symbols []byte) (counts [256]uint32) {
	var parts [4][256]uint32
	for ; len(symbols) >= 8; symbols = symbols[8:] {
		group := (*[8]byte)(symbols)
		parts[0][group[0]]++
		parts[1][group[1]]++
		parts[2][group[2]]++
		parts[3][group[3]]++
		parts[0][group[4]]++
		parts[1][group[5]]++
		parts[2][group[6]]++
		parts[3][group[7]]++
	}
	for symbol := range counts {
		counts[symbol] = parts[0][symbol] + parts[1][symbol] + parts[2][symbol] + parts[3][symbol]
	}
	for _, symbol := range symbols {
		counts[symbol]++
	}
	return counts
}

// NewCode returns a code that has only the symbols of block. It returns huff0.ErrUseRLE if they are all equal.
func NewCode(block []byte, scratch *huff0.Scratch) (*Code, error) {
	counts := countSymbols(block)
	return buildCode(&counts, scratch)
}

// NewCompleteCode returns a code that suits the distribution of sample, and has every symbol of bitWidth bits.
func NewCompleteCode(sample []byte, bitWidth int, scratch *huff0.Scratch) (*Code, error) {
	counts := countSymbols(sample)
	for symbol := range 1 << bitWidth {
		// The factor lets a short sample have code words of the maximum length.
		counts[symbol] = 8*counts[symbol] + 1
	}
	code, err := buildCode(&counts, scratch)
	if err != nil {
		return nil, err
	}
	return code, code.verify(bitWidth, scratch)
}

func buildCode(counts *[256]uint32, scratch *huff0.Scratch) (*Code, error) {
	scratch.TableLog = maxCodeLength
	if err := scratch.BuildCTable(counts); err != nil {
		return nil, err
	}
	header, err := scratch.AppendTable(nil)
	if err != nil {
		return nil, err
	}
	var lengths [256]uint8
	scratch.TableBits(&lengths)

	// The canonical order: the longest code words come first, each length in the order of its symbols.
	var symbolCounts, nextWords [lengthMask + 1]uint16
	for _, length := range &lengths {
		symbolCounts[length]++
	}
	for length := maxCodeLength - 1; length > 0; length-- {
		nextWords[length] = (nextWords[length+1] + symbolCounts[length+1]) / 2
	}
	code := &Code{header: header}
	for symbol, length := range &lengths {
		if length > 0 {
			code.entries[symbol] = nextWords[length]<<lengthBits | uint16(length)
			nextWords[length]++
		}
	}
	return code, nil
}

// verify checks every code word against the decoder, because a file that it cannot read would be lost.
func (c *Code) verify(bitWidth int, scratch *huff0.Scratch) error {
	symbols := make([]byte, len(c.entries))
	for index := range symbols {
		symbols[index] = byte(index % (1 << bitWidth))
	}
	block := c.EncodeBlock(make([]byte, len(c.header)+2*len(symbols)), symbols)
	_, streams, err := huff0.ReadTable(block, scratch)
	if err != nil {
		return err
	}
	decoded, err := scratch.Decoder().Decompress4X(make([]byte, 0, len(symbols)), streams)
	if err == nil && !bytes.Equal(decoded, symbols) {
		return errors.New("the Huffman decoder derives other code words from the header")
	}
	return err
}

// EncodeBlock returns a prefix of buffer, or nil if the format cannot hold the block. buffer must have
// room for the header and maxCodeLength bits a symbol, and 64 bytes more.
func (c *Code) EncodeBlock(buffer, symbols []byte) []byte {
	if len(symbols) < minBlockSize {
		return nil
	}
	var table streamTable
	table.load(c)
	jumpTable := buffer[copy(buffer, c.header):]
	size := len(c.header) + jumpTableSize
	segmentSize := (len(symbols) + streamCount - 1) / streamCount
	for index := range streamCount {
		segment := symbols[index*segmentSize : min((index+1)*segmentSize, len(symbols))]
		streamSize := table.encodeStream(buffer[size:], segment)
		if streamSize > math.MaxUint16 {
			return nil
		}
		if index < streamCount-1 {
			binary.LittleEndian.PutUint16(jumpTable[2*index:], uint16(streamSize))
		}
		size += streamSize
	}
	return buffer[:size]
}

// streamTable holds each symbol's code word in the highest bits, and its length in the lowest.
type streamTable [256]uint64

func (t *streamTable) load(code *Code) {
	for symbol, entry := range &code.entries {
		length := uint64(entry & lengthMask)
		t[symbol] = uint64(entry>>lengthBits)<<((64-length)%64) | length
	}
}

// bitWriter holds the unwritten bits in the highest bits of container.
type bitWriter struct {
	container uint64
	// Only the lowest byte of bitCount is valid.
	bitCount uint64
	size     int
}

// add also leaves the entry's length in the lowest bits of the container. They are never written as long
// as it holds at most 64 - lengthBits bits.
func (w bitWriter) add(entry uint64) bitWriter {
	return bitWriter{w.container>>(entry%64) | entry, w.bitCount + entry, w.size}
}

// flush writes eight bytes, and keeps the whole ones among them. The writer must hold a bit.
func (w bitWriter) flush(output []byte) bitWriter {
	binary.LittleEndian.PutUint64(output[w.size:w.size+8], w.container>>(-w.bitCount%64))
	return bitWriter{w.container, w.bitCount % 8, w.size + int(uint8(w.bitCount)/8)}
}

// encodeGroupsPortable starts a stream with symbols, which are whole groups.
func encodeGroupsPortable(t *streamTable, output, symbols []byte) (writer bitWriter) {
	for ; len(symbols) >= 4; symbols = symbols[:len(symbols)-4] {
		group := (*[4]byte)(symbols[len(symbols)-4:])
		writer = writer.add(t[group[3]]).add(t[group[2]]).add(t[group[1]]).add(t[group[0]]).flush(output)
	}
	return writer
}

// encodeStream writes symbols from the last to the first, then the closing bit, and returns the size.
func (t *streamTable) encodeStream(output, symbols []byte) int {
	headSize := len(symbols) % symbolGroupSize
	writer := encodeGroups(t, output, symbols[headSize:])
	for index := headSize - 1; index >= 0; index-- {
		writer = writer.add(t[symbols[index]]).flush(output)
	}
	const closingEntry = 1<<63 | 1
	writer = writer.add(closingEntry).flush(output)
	if writer.bitCount > 0 {
		return writer.size + 1
	}
	return writer.size
}
