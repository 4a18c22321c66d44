package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	panelStepCount = 48
	panelSize      = panelStepCount * avx2VectorSize
	// nibbleStepCount counts of at most 4 fit in a nibble.
	nibbleStepCount = 3
)

// nibbleTotals accumulates vectors of nibbles without masking them: plain is their bytewise sum,
// and shifted is that of their 16-bit words shifted right by 4.
type nibbleTotals struct{ plain, shifted reg.VecVirtual }

// generatePackTile converts one word of eight sets, stride words apart, to one word of 16 vectors
// of a panel, and to 16 selectors for each two sets.
func generatePackTile(nibbleMask operand.Mem) {
	build.TEXT("packTileAVX2", build.NOSPLIT, "func(steps, selectors, words *uint64, stride int)")
	build.Pragma("noescape")
	steps := loadParameter("steps")
	selectors := loadParameter("selectors")
	stride := loadParameter("stride")
	inputs := [tileSize]operand.Mem{{Base: loadParameter("words")}}
	for set := 1; set < tileSize; set++ {
		inputs[set].Base = build.GP64()
		build.LEAQ(inputs[set-1].Idx(stride, wordSize), inputs[set].Base)
	}
	for set := 0; set < tileSize; set += 2 {
		words := build.XMM()
		second := build.XMM()
		build.VMOVQ(inputs[set], words)
		build.VMOVHPS(inputs[set+1], words, words)
		low, high := splitNibbles(words, build.XMM(), nibbleMask)
		build.VPUNPCKHQDQ(high, low, second)
		build.VPUNPCKLQDQ(high, low, words)
		build.VPSLLQ(operand.U8(4), second, second)
		build.VPOR(second, words, words)
		build.VMOVDQU(words, operand.Mem{Base: selectors, Disp: set / 2 * panelStepCount})
	}
	emitTransposition(func(set int) operand.Mem { return inputs[set] }, func(step int, lines reg.VecVirtual) {
		low, high := splitNibbles(lines, build.XMM(), nibbleMask)
		for half, nibbles := range []reg.VecVirtual{low, high} {
			output := operand.Mem{Base: steps, Disp: (half*tileSize + step) * avx2VectorSize}
			build.VMOVQ(nibbles, output)
			build.VMOVHPS(nibbles, output.Offset(avx2VectorSize))
		}
	})
	build.RET()
}

// generateCountPanel adds two sets' intersections with 32*panelCount sets to their counts. The
// layout is described in internal/numeric/bitset/pairs_amd64.go.
func generateCountPanel() {
	highMask := declareLaneTable("highNibbleMask", func(uint8) int { return 0xf0 })
	evenHighMask := declareLaneTable("evenHighNibbleMask", func(index uint8) int { return 0xf0 * int(1-index%2) })
	build.TEXT("countPanelAVX2", build.NOSPLIT,
		"func(firstCounts, secondCounts *uint16, panels, selectors *uint64, tables *[256][16]byte, panelCount int)")
	build.Pragma("noescape")
	outputs := []reg.Register{loadParameter("firstCounts"), loadParameter("secondCounts")}
	panels := loadParameter("panels")
	selectors := loadParameter("selectors")
	tables := loadParameter("tables")
	emitGroupLoops(loadParameter("panelCount"), []int{4, 3, 2, 1}, func(width int) {
		for _, totals := range emitPanelSteps(panels, selectors, tables, width) {
			emitSubtractMasked(totals.shifted, totals.plain, build.VPSRLW, evenHighMask)
			emitSubtractMasked(totals.plain, totals.shifted, build.VPSLLW, highMask)
			emitAddBytes(outputs[0], totals.plain)
			emitAddBytes(outputs[1], totals.shifted)
		}
		build.ADDQ(operand.U32(width*panelSize), panels)
	})
	build.VZEROUPPER()
	build.RET()
}

func emitPanelSteps(panels, selectors, tables reg.Register, width int) []nibbleTotals {
	totals := make([]nibbleTotals, width)
	for index := range totals {
		totals[index] = nibbleTotals{newZeroVector(), newZeroVector()}
	}
	step := build.GP64()
	vectors := build.GP64()
	loop := fmt.Sprint("step", width)
	build.XORQ(step, step)
	build.MOVQ(panels, vectors)
	build.Label(loop)
	var stepTables [nibbleStepCount]reg.VecVirtual
	for offset := range stepTables {
		selector := build.GP64()
		stepTables[offset] = build.YMM()
		build.MOVBQZX(operand.Mem{Base: selectors, Index: step, Scale: 1, Disp: offset}, selector)
		build.ADDQ(selector, selector)
		build.VBROADCASTI128(operand.Mem{Base: tables, Index: selector, Scale: laneSize / 2}, stepTables[offset])
	}
	for index, total := range totals {
		sum := build.YMM()
		counts := build.YMM()
		build.VPSHUFB(operand.Mem{Base: vectors, Disp: index * panelSize}, stepTables[0], sum)
		for offset := 1; offset < nibbleStepCount; offset++ {
			build.VPSHUFB(
				operand.Mem{Base: vectors, Disp: index*panelSize + offset*avx2VectorSize},
				stepTables[offset],
				counts,
			)
			build.VPADDB(counts, sum, sum)
		}
		build.VPADDB(sum, total.plain, total.plain)
		build.VPSRLW(operand.U8(4), sum, sum)
		build.VPADDB(sum, total.shifted, total.shifted)
	}
	build.ADDQ(operand.U8(nibbleStepCount*avx2VectorSize), vectors)
	build.ADDQ(operand.U8(nibbleStepCount), step)
	build.CMPQ(step, operand.U8(panelStepCount))
	build.JLT(operand.LabelRef(loop))
	return totals
}

// emitSubtractMasked removes from total the nibbles of source that its sum also holds.
func emitSubtractMasked(total, source reg.VecVirtual, shiftWords func(...operand.Op), mask operand.Mem) {
	excess := build.YMM()
	shiftWords(operand.U8(4), source, excess)
	build.VPAND(mask, excess, excess)
	build.VPSUBB(excess, total, total)
}

// emitAddBytes adds the 32 unsigned bytes of values to the 16-bit words at output, and advances output.
func emitAddBytes(output reg.Register, values reg.VecVirtual) {
	upper := build.XMM()
	build.VEXTRACTI128(operand.U8(1), values, upper)
	for index, half := range []reg.Register{values.AsX(), upper} {
		words := build.YMM()
		address := operand.Mem{Base: output, Disp: index * avx2VectorSize}
		build.VPMOVZXBW(half, words)
		build.VPADDW(address, words, words)
		build.VMOVDQU(words, address)
	}
	build.ADDQ(operand.U8(2*avx2VectorSize), output)
}
