package batchfile

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
)

// This file implements the subset of Parquet's RLE/bit-packing hybrid that the package writes:
// one run for each sequence.

// groupSize is the number of values that Parquet bit-packs together.
const groupSize = 8

func countGroups(valueCount int) int { return (valueCount + groupSize - 1) / groupSize }

func getBitWidth(column *schema.Column) int { return max(1, bits.Len(uint(column.LevelCount()-1))) }

func appendPackedRunHeader(output []byte, groupCount int) []byte {
	return binary.AppendUvarint(output, uint64(groupCount)<<1|1)
}

// appendLevelBitmap appends length-prefixed one-bit levels.
func appendLevelBitmap(output, bitmap []byte) []byte {
	return append(appendLevelBitmapHeader(output, len(bitmap)), bitmap...)
}

func appendLevelBitmapHeader(output []byte, groupCount int) []byte {
	header := appendPackedRunHeader(nil, groupCount)
	return append(binary.LittleEndian.AppendUint32(output, uint32(len(header)+groupCount)), header...)
}

// appendLevelRun appends levelCount length-prefixed levels that all equal 1.
func appendLevelRun(output []byte, levelCount int) []byte {
	run := append(binary.AppendUvarint(nil, uint64(levelCount)<<1), 1)
	return append(binary.LittleEndian.AppendUint32(output, uint32(len(run))), run...)
}

// appendPacked appends the low bitWidth bits of each code. The codes are whole groups.
func appendPacked(output, codes []byte, bitWidth int) []byte {
	if bitWidth == 8 || len(codes) == 0 {
		return append(output, codes...)
	}
	packedSize := len(codes) / groupSize * bitWidth
	output = slices.Grow(output, packedSize+groupSize)
	packGroups(output[len(output):][:packedSize+groupSize], codes, bitWidth)
	return output[:len(output)+packedSize]
}

// unpackCodes reverses appendPacked. packed must extend groupSize bytes beyond the last group.
func unpackCodes(codes, packed []byte, bitWidth int) {
	if bitWidth == 8 || len(codes) == 0 {
		copy(codes, packed)
	} else {
		unpackGroups(codes, packed, bitWidth)
	}
}

func packGroupsPortable(packed, codes []byte, bitWidth int) {
	gap := uint(8-bitWidth) % 8
	for ; len(codes) >= groupSize; codes, packed = codes[groupSize:], packed[bitWidth:] {
		// Each step closes the gap between adjacent lanes and doubles the lane size.
		word := binary.LittleEndian.Uint64(codes)
		word = word&0x00ff00ff00ff00ff | word&0xff00ff00ff00ff00>>gap
		word = word&0x0000ffff0000ffff | word&0xffff0000ffff0000>>(2*gap)
		word = word&0x00000000ffffffff | word&0xffffffff00000000>>(4*gap)
		binary.LittleEndian.PutUint64(packed, word)
	}
}

func unpackGroupsPortable(codes, packed []byte, bitWidth int) {
	width := uint(bitWidth) % 8
	mask32 := uint64(1)<<(4*width) - 1
	mask16 := (uint64(1)<<(2*width) - 1) * 0x0000000100000001
	mask8 := (uint64(1)<<width - 1) * 0x0001000100010001
	for ; len(codes) >= groupSize; codes, packed = codes[groupSize:], packed[width:] {
		word := binary.LittleEndian.Uint64(packed)
		word = word&mask32 | word>>(4*width)&mask32<<32
		word = word&mask16 | word>>(2*width)&mask16<<16
		word = word&mask8 | word>>width&mask8<<8
		binary.LittleEndian.PutUint64(codes, word)
	}
}

// appendIndexHeader appends what precedes the packed dictionary indexes of a data page.
func appendIndexHeader(output []byte, groupCount, bitWidth int) []byte {
	output = append(output, byte(bitWidth))
	if groupCount == 0 {
		return output
	}
	return appendPackedRunHeader(output, groupCount)
}
