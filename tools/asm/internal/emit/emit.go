// Package emit holds instruction sequences that several generators share.
package emit

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// BroadcastParameter fills a 256-bit register with the named float32 parameter. It reads the
// stack directly, because build.Load emits a legacy SSE move, which stalls between AVX instructions.
func BroadcastParameter(name string) reg.VecVirtual { return BroadcastParameterTo(name, build.YMM()) }

// BroadcastParameterTo is BroadcastParameter for a register of any size.
func BroadcastParameterTo(name string, vector reg.VecVirtual) reg.VecVirtual {
	build.VBROADCASTSS(findParameter(name), vector)
	return vector
}

// BroadcastWordParameter fills a 256-bit register with the named int16 parameter.
func BroadcastWordParameter(name string) reg.VecVirtual {
	vector := build.YMM()
	build.VPBROADCASTW(findParameter(name), vector)
	return vector
}

func findParameter(name string) operand.Mem {
	parameter, err := build.Param(name).Resolve()
	if err != nil {
		panic(err)
	}
	return parameter.Addr
}

// DeclareWords declares a constant of 256 bits, whose 16-bit lane i is getWord(i).
func DeclareWords(name string, getWord func(lane int) int) operand.Mem {
	address := build.GLOBL(name, build.RODATA|build.NOPTR)
	for first := 0; first < 16; first += 4 {
		var words uint64
		for index := range 4 {
			words |= uint64(uint16(getWord(first+index))) << (16 * index)
		}
		build.DATA(2*first, operand.U64(words))
	}
	return address
}
