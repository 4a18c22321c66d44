//go:build !purego

package huffman

import "golang.org/x/sys/cpu"

var hasBMI2 = cpu.X86.HasBMI2

func encodeGroups(table *streamTable, output, symbols []byte) (writer bitWriter) {
	if !hasBMI2 || len(symbols) == 0 {
		return encodeGroupsPortable(table, output, symbols)
	}
	_ = output[len(symbols)*maxCodeLength/8+8] // The kernel checks no bounds.
	writer.container, writer.bitCount, writer.size = encodeGroupsBMI2(
		&output[0], &symbols[len(symbols)-1], &table[0], len(symbols)/symbolGroupSize)
	return writer
}
