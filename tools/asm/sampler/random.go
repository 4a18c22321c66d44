package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

// randomEmitter advances eight xoshiro128++ generators and returns their outputs.
type randomEmitter func(state [4]reg.VecVirtual) reg.VecVirtual

func drawRandomAVX2(state [4]reg.VecVirtual) reg.VecVirtual {
	result, shifted := YMM(), YMM()
	VPADDD(state[0], state[3], result)
	rotateLeft(result, 7)
	VPADDD(state[0], result, result)
	VPSLLD(Imm(9), state[1], shifted)
	VPXOR(state[0], state[2], state[2])
	VPXOR(state[1], state[3], state[3])
	VPXOR(state[2], state[1], state[1])
	VPXOR(state[3], state[0], state[0])
	VPXOR(shifted, state[2], state[2])
	rotateLeft(state[3], 11)
	return result
}

func rotateLeft(vector reg.VecVirtual, bitCount uint64) {
	wrapped := YMM()
	VPSRLD(Imm(32-bitCount), vector, wrapped)
	VPSLLD(Imm(bitCount), vector, vector)
	VPOR(wrapped, vector, vector)
}

// drawRandomAVX512 takes 9 instructions in place of 14. Its vectors have 256 bits too, because the number of
// generators defines the output.
func drawRandomAVX512(state [4]reg.VecVirtual) reg.VecVirtual {
	const exclusiveOr = 0x96 // The truth table of three operands.
	result, shifted, mixed := YMM(), YMM(), YMM()
	VPADDD(state[0], state[3], result)
	VPROLD(Imm(7), result, result)
	VPADDD(state[0], result, result)
	VPSLLD(Imm(9), state[1], shifted)
	VPXOR(state[1], state[3], mixed)
	VPTERNLOGD(Imm(exclusiveOr), state[0], state[2], state[1])
	VPTERNLOGD(Imm(exclusiveOr), state[0], shifted, state[2])
	VPXOR(mixed, state[0], state[0])
	VPROLD(Imm(11), mixed, state[3])
	return result
}
