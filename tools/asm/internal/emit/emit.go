// Package emit holds instruction sequences that several generators share.
package emit

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/reg"
)

// BroadcastParameter fills a 256-bit register with the named float32 parameter. It reads the
// stack directly, because build.Load emits a legacy SSE move, which stalls between AVX instructions.
func BroadcastParameter(name string) reg.VecVirtual { return BroadcastParameterTo(name, build.YMM()) }

// BroadcastParameterTo is BroadcastParameter for a register of any size.
func BroadcastParameterTo(name string, vector reg.VecVirtual) reg.VecVirtual {
	parameter, err := build.Param(name).Resolve()
	if err != nil {
		panic(err)
	}
	build.VBROADCASTSS(parameter.Addr, vector)
	return vector
}
