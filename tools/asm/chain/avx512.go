package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

func emitSumBlocksAVX512() {
	TEXT(
		"sumBlocksAVX512",
		NOSPLIT,
		"func(outputs *[128]int16, features [][128]int16, terms [][2]int32, intercept int16)",
	)
	Pragma("noescape")
	outputs, features := loadPointer("outputs"), Load(Param("features").Base(), GP64())
	intercept := Load(Param("intercept"), GP32())
	var totals [vectorSize / emit.ZMMSize]reg.VecVirtual
	for index := range totals {
		totals[index] = ZMM()
		VPBROADCASTW(intercept, totals[index])
	}
	emit.SumByteBlocksIn(ZMM, features, "terms", 1, func(_ Mem, sums []reg.VecVirtual) {
		for index, sum := range sums {
			VPSRAW(Imm(blockShift), sum, sum)
			VPADDSW(sum, totals[index], totals[index])
		}
	})
	for index, total := range totals {
		VMOVDQU64(total, outputs.Offset(index*emit.ZMMSize))
	}
	emitReturn()
}

// emitSearch returns the leaf of a searchTree that each of cells reaches. It takes each step for all registers in turn.
func emitSearch(cells, tree Mem) (nodes [vectorSize / emit.ZMMSize]reg.VecVirtual) {
	const depth, isNotLess = 8, 5
	one, upperHalf := emit.BroadcastConstantZMM(0x1_0001), emit.BroadcastConstantZMM(0x40_0040)
	var values [len(nodes)]reg.VecVirtual
	for index := range nodes {
		nodes[index], values[index] = emit.LoadZMM(one), emit.LoadZMM(cells.Offset(index*emit.ZMMSize))
	}
	// The thresholds of a level start at the node 2^level, and a register holds 32.
	loadPart := func(part int) reg.VecVirtual { return emit.LoadZMM(tree.Offset(part * emit.ZMMSize)) }
	for level := range depth {
		var parts []reg.VecVirtual
		for part := 1 << level / 32; part < max(2<<level/32, 1); part++ {
			parts = append(parts, loadPart(part))
		}
		for index, node := range nodes {
			thresholds, isRight := emit.LoadZMM(node), K()
			switch len(parts) {
			case 1:
				VPERMW(parts[0], node, thresholds)
			case 2:
				VPERMI2W(parts[1], parts[0], thresholds)
			default:
				// A masked VPERMI2W keeps the indexes of the other half.
				isLower, isUpper := K(), K()
				VPTESTNMW(upperHalf, node, isLower)
				VPTESTMW(upperHalf, node, isUpper)
				VPERMI2W(parts[1], parts[0], isLower, thresholds)
				VPERMI2W(parts[3], parts[2], isUpper, thresholds)
			}
			VPCMPW(Imm(isNotLess), thresholds, values[index], isRight)
			VPADDW(node, node, node)
			VPADDW(one, node, isRight, node)
		}
	}
	return nodes
}

func emitSearchFeatures() {
	lowBytes := emit.DeclareBytes("lowBytes", func(index int) int { return 2 * index })
	// The unpacks stay within lanes, so each lane gets 8 codes of each half.
	unpackOrder := emit.DeclareBytes("unpackOrder", func(index int) int { return index/16*8 + index/8%2*32 + index%8 })
	TEXT("searchFeaturesAVX512", NOSPLIT,
		"func(codes *[128]byte, features, cells *[128]int16, tree *[256]int16, tables [][2][256]byte)")
	Pragma("noescape")
	codes, features := loadPointer("codes"), loadPointer("features")
	leaves := emitSearch(loadPointer("cells"), loadPointer("tree"))
	var halves [2]emit.Codes
	for half := range halves {
		packed := emit.LoadZMM(lowBytes)
		VPERMI2B(leaves[2*half+1], leaves[2*half], packed)
		VMOVDQU64(packed, codes.Offset(half*emit.ZMMSize))
		VPERMB(packed, emit.LoadZMM(unpackOrder), packed)
		halves[half] = emit.NewCodes(packed)
	}
	table, remaining := Mem{Base: Load(Param("tables").Base(), GP64())}, Load(Param("tables").Len(), GP64())
	JMP(LabelRef("next_pair"))
	Label("pairs")
	for half, indexes := range halves {
		for quarter, words := range indexes.LookUpWords(table) {
			VMOVDQU64(words, features.Offset((2*half+quarter)*emit.ZMMSize))
		}
	}
	ADDQ(U32(emit.WordTableSize), table.Base)
	ADDQ(U32(vectorSize), features.Base)
	Label("next_pair")
	DECQ(remaining)
	JGE(LabelRef("pairs"))
	emitReturn()
}
