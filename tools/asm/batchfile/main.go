// Command batchfile generates the assembly kernels of internal/format/batchfile.
package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

//go:generate go run . -out ../../../internal/format/batchfile/kernels_amd64.s -stubs ../../../internal/format/batchfile/kernels_amd64.go -pkg batchfile

const (
	blockSize = 64
	groupSize = 8
)

func main() {
	ConstraintExpr("!purego")
	generateRemoveMissingAVX512()
	generateInsertMissingAVX512()
	generateRemoveMissingAVX2()
	generateInsertMissingAVX2()
	generatePackGroups()
	generateUnpackGroups()
	Generate()
}

func loadPointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }

func broadcastMissingCode() reg.VecVirtual {
	vector := ZMM()
	VPBROADCASTB(Load(Param("missingCode"), GP32()), vector)
	return vector
}

// emitLoop repeats body as often as the named parameter says, which must be positive.
func emitLoop(countName string, body func()) {
	remaining := Load(Param(countName), GP64())
	Label("loop")
	body()
	DECQ(remaining)
	JNZ(LabelRef("loop"))
}

// emitBlockLoop runs body for each block of codes. body leaves the block's bitmap in presenceBits.
func emitBlockLoop(body func(codes, bitmap, presentCodes Mem, missing reg.VecVirtual, presenceBits reg.Register)) {
	codes := loadPointer("codes")
	bitmap := loadPointer("bitmap")
	presentCodes := loadPointer("presentCodes")
	missing := broadcastMissingCode()
	presentCount := GP64()
	presenceBits := GP64()
	XORQ(presentCount, presentCount)
	emitLoop("blockCount", func() {
		body(codes, bitmap, presentCodes.Idx(presentCount, 1), missing, presenceBits)
		POPCNTQ(presenceBits, presenceBits)
		ADDQ(presenceBits, presentCount)
		ADDQ(Imm(blockSize), codes.Base)
		ADDQ(Imm(blockSize/groupSize), bitmap.Base)
	})
	Store(presentCount, ReturnIndex(0))
	VZEROUPPER()
	RET()
}

func generateRemoveMissingAVX512() {
	TEXT(
		"removeMissingAVX512",
		NOSPLIT,
		"func(presentCodes, bitmap, codes *byte, blockCount int, missingCode uint32) int",
	)
	Pragma("noescape")
	emitBlockLoop(func(codes, bitmap, presentCodes Mem, missing reg.VecVirtual, presenceBits reg.Register) {
		block := ZMM()
		isPresent := K()
		VMOVDQU8(codes, block)
		const notEqual = 4
		VPCMPUB(Imm(notEqual), missing, block, isPresent)
		// Compressing directly to memory is microcoded on AMD processors.
		VPCOMPRESSB(block, isPresent, block)
		VMOVDQU8(block, presentCodes)
		KMOVQ(isPresent, presenceBits)
		MOVQ(presenceBits, bitmap)
	})
}

func generateInsertMissingAVX512() {
	TEXT(
		"insertMissingAVX512",
		NOSPLIT,
		"func(codes, bitmap, presentCodes *byte, blockCount int, missingCode uint32) int",
	)
	Pragma("noescape")
	emitBlockLoop(func(codes, bitmap, presentCodes Mem, missing reg.VecVirtual, presenceBits reg.Register) {
		block := ZMM()
		present := ZMM()
		isPresent := K()
		MOVQ(bitmap, presenceBits)
		KMOVQ(presenceBits, isPresent)
		VMOVDQU8(presentCodes, present)
		VMOVDQA64(missing, block)
		VPEXPANDB(present, isPresent, block)
		VMOVDQU8(block, codes)
	})
}

// emitGroupLoop runs body for each group of codes. codeMask selects the low bitWidth bits of each byte.
func emitGroupLoop(body func(codes, packed Mem, codeMask, word reg.Register)) {
	codes := loadPointer("codes")
	packed := loadPointer("packed")
	bitWidth := Load(Param("bitWidth"), GP64())
	codeMask := Load(Param("codeMask"), GP64())
	emitLoop("groupCount", func() {
		body(codes, packed, codeMask, GP64())
		ADDQ(Imm(groupSize), codes.Base)
		ADDQ(bitWidth, packed.Base)
	})
	RET()
}

func generatePackGroups() {
	TEXT("packGroupsBMI2", NOSPLIT, "func(packed, codes *byte, groupCount, bitWidth int, codeMask uint64)")
	Pragma("noescape")
	emitGroupLoop(func(codes, packed Mem, codeMask, word reg.Register) {
		MOVQ(codes, word)
		PEXTQ(codeMask, word, word)
		MOVQ(word, packed)
	})
}

func generateUnpackGroups() {
	TEXT("unpackGroupsBMI2", NOSPLIT, "func(codes, packed *byte, groupCount, bitWidth int, codeMask uint64)")
	Pragma("noescape")
	emitGroupLoop(func(codes, packed Mem, codeMask, word reg.Register) {
		MOVQ(packed, word)
		PDEPQ(codeMask, word, word)
		MOVQ(word, codes)
	})
}
