// Command huffman generates the kernel of internal/format/huffman.
package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
)

//go:generate go run . -out ../../../internal/format/huffman/kernel_amd64.s -stubs ../../../internal/format/huffman/kernel_amd64.go -pkg huffman

const (
	symbolGroupSize = 20
	// flushInterval code words of 11 bits, and the 7 bits that a flush leaves, fill 62 bits.
	flushInterval = 5
	lengthMask    = 15
)

func main() {
	ConstraintExpr("!purego")
	generateEncodeGroups()
	Generate()
}

func loadPointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }

// generateEncodeGroups emits huffman.encodeGroupsPortable. It returns the fields of a bitWriter.
func generateEncodeGroups() {
	TEXT("encodeGroupsBMI2", NOSPLIT,
		"func(output, lastSymbol *byte, table *uint64, groupCount int) (container, bitCount uint64, size int)")
	Pragma("noescape")
	output := loadPointer("output")
	lastSymbol := loadPointer("lastSymbol")
	table := loadPointer("table")
	container := GP64()
	bitCount := GP64()
	size := GP64()
	XORQ(container, container)
	XORQ(bitCount, bitCount)
	XORQ(size, size)
	remaining := Load(Param("groupCount"), GP64())
	Label("group")
	for index := range symbolGroupSize {
		entry := GP64()
		MOVBLZX(lastSymbol.Offset(-index), entry.As32())
		MOVQ(table.Idx(entry, 8), entry)
		SHRXQ(entry, container, container)
		ADDQ(entry, bitCount)
		if (index+1)%flushInterval != 0 {
			ORQ(entry, container)
			continue
		}
		// The container may now be too full to hold the entry's length below its bits.
		ANDQ(I8(^lengthMask), entry)
		ORQ(entry, container)
		word := GP64()
		byteCount := GP64()
		MOVQ(bitCount, word)
		NEGQ(word)
		SHRXQ(word, container, word)
		MOVQ(word, output.Idx(size, 1))
		MOVBLZX(bitCount.As8(), byteCount.As32())
		SHRL(Imm(3), byteCount.As32())
		ADDQ(byteCount, size)
		ANDL(Imm(7), bitCount.As32())
	}
	SUBQ(Imm(symbolGroupSize), lastSymbol.Base)
	DECQ(remaining)
	JNZ(LabelRef("group"))
	Store(container, ReturnIndex(0))
	Store(bitCount, ReturnIndex(1))
	Store(size, ReturnIndex(2))
	RET()
}
