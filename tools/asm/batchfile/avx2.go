package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

// shuffleOperands addresses one group of codes. The body of a loop leaves the group's bitmap in
// presenceBits, which indexes shuffle.
type shuffleOperands struct {
	codes, bitmap, presentCodes, shuffle Mem
	missing                              reg.VecVirtual
	presenceBits                         reg.GPVirtual
}

// emitShuffleLoop runs body for each group. AVX2 cannot compress or expand bytes, so a table
// supplies each group's shuffle.
func emitShuffleLoop(body func(shuffleOperands)) {
	codes := loadPointer("codes")
	bitmap := loadPointer("bitmap")
	presentCodes := loadPointer("presentCodes")
	shuffles := loadPointer("shuffles")
	missing := XMM()
	presentCount := GP64()
	VMOVD(Load(Param("missingCode"), GP32()), missing)
	VPBROADCASTB(missing, missing)
	XORQ(presentCount, presentCount)
	emitLoop("blockCount", func() {
		for group := range blockSize / groupSize {
			presenceBits := GP64()
			body(shuffleOperands{
				codes.Offset(group * groupSize), bitmap.Offset(group), presentCodes.Idx(presentCount, 1),
				shuffles.Idx(presenceBits, groupSize), missing, presenceBits,
			})
			POPCNTQ(presenceBits, presenceBits)
			ADDQ(presenceBits, presentCount)
		}
		ADDQ(Imm(blockSize), codes.Base)
		ADDQ(Imm(blockSize/groupSize), bitmap.Base)
	})
	Store(presentCount, ReturnIndex(0))
	RET()
}

func generateRemoveMissingAVX2() {
	TEXT(
		"removeMissingAVX2",
		NOSPLIT,
		"func(presentCodes, bitmap, codes *byte, shuffles *[256][8]byte, blockCount int, missingCode uint32) int",
	)
	Pragma("noescape")
	emitShuffleLoop(func(o shuffleOperands) {
		group := XMM()
		control := XMM()
		VMOVQ(o.codes, group)
		VPCMPEQB(o.missing, group, control)
		VPMOVMSKB(control, o.presenceBits.As32())
		NOTL(o.presenceBits.As32())
		MOVBQZX(o.presenceBits.As8(), o.presenceBits)
		MOVB(o.presenceBits.As8(), o.bitmap)
		VMOVQ(o.shuffle, control)
		VPSHUFB(control, group, group)
		VMOVQ(group, o.presentCodes)
	})
}

func generateInsertMissingAVX2() {
	TEXT(
		"insertMissingAVX2",
		NOSPLIT,
		"func(codes, bitmap, presentCodes *byte, shuffles *[256][8]byte, blockCount int, missingCode uint32) int",
	)
	Pragma("noescape")
	emitShuffleLoop(func(o shuffleOperands) {
		group := XMM()
		control := XMM()
		MOVBQZX(o.bitmap, o.presenceBits)
		VMOVQ(o.shuffle, control)
		VMOVQ(o.presentCodes, group)
		VPSHUFB(control, group, group)
		VPBLENDVB(control, o.missing, group, group)
		VMOVQ(group, o.codes)
	})
}
