// Command digest generates the kernel of internal/format/digest.
package main

import (
	"math/big"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

//go:generate go run . -out ../../../internal/format/digest/kernel_amd64.s -stubs ../../../internal/format/digest/kernel_amd64.go -pkg digest

const (
	roundCount = 64
	// A register holds the message words of one group of rounds.
	groupCount, registerSize = roundCount / 4, 16
	blockSize                = 64
)

// declareRoundConstants declares the first 32 bits of the fractions of the cube roots of the first primes.
func declareRoundConstants() Mem {
	address := GLOBL("roundConstants", RODATA|NOPTR)
	for index, candidate := 0, int64(2); index < roundCount; candidate++ {
		if !big.NewInt(candidate).ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(big.NewInt(candidate), 3*32), int64(0)
		for bit := int64(1) << 35; bit > 0; bit /= 2 {
			if new(big.Int).Exp(big.NewInt(root+bit), big.NewInt(3), nil).Cmp(scaled) <= 0 {
				root += bit
			}
		}
		DATA(4*index, U32(root))
		index++
	}
	return address
}

// stream is one hash. SHA256RNDS2 reads X0, which the streams share with scratch.
type stream struct {
	data, savedState Mem
	state            [2]reg.VecPhysical
	words            [4]reg.VecPhysical
}

var scratch, byteOrder = reg.X13, reg.X14

// emitGroup follows Gulley et al., "Intel SHA Extensions" (2013).
func (s *stream) emitGroup(group int, roundConstants Mem) {
	current, next, previous := s.words[group%4], s.words[(group+1)%4], s.words[(group+3)%4]
	if group < len(s.words) {
		VMOVDQU(s.data.Offset(group*registerSize), current)
		VPSHUFB(byteOrder, current, current)
	}
	VPADDD(roundConstants.Offset(group*registerSize), current, reg.X0)
	SHA256RNDS2(reg.X0, s.state[0], s.state[1])
	if group >= 3 && group < groupCount-1 {
		VPALIGNR(Imm(4), previous, current, scratch)
		VPADDD(scratch, next, next)
		SHA256MSG2(current, next)
	}
	VPSHUFD(Imm(0x0e), reg.X0, reg.X0)
	SHA256RNDS2(reg.X0, s.state[1], s.state[0])
	if group >= 1 && group < groupCount-3 {
		SHA256MSG1(current, previous)
	}
}

func main() {
	ConstraintExpr("!purego")
	roundConstants := declareRoundConstants()
	byteSwap := GLOBL("byteSwap", RODATA|NOPTR)
	DATA(0, U64(0x0405060700010203))
	DATA(8, U64(0x0c0d0e0f08090a0b))

	TEXT("hashBlockPairs", NOSPLIT, "func(states *[2][8]uint32, first, second *byte, blockCount int)")
	Pragma("noescape")
	states, blockCount := Mem{Base: Load(Param("states"), GP64())}, Load(Param("blockCount"), GP64())
	streams := []stream{
		{
			Mem{Base: Load(Param("first"), GP64())}, states,
			[2]reg.VecPhysical{reg.X1, reg.X2}, [4]reg.VecPhysical{reg.X3, reg.X4, reg.X5, reg.X6},
		},
		{
			Mem{Base: Load(Param("second"), GP64())}, states.Offset(2 * registerSize),
			[2]reg.VecPhysical{reg.X7, reg.X8}, [4]reg.VecPhysical{reg.X9, reg.X10, reg.X11, reg.X12},
		},
	}
	VMOVDQU(byteSwap, byteOrder)
	for _, s := range streams {
		for half, state := range s.state {
			VMOVDQU(s.savedState.Offset(half*registerSize), state)
		}
	}
	Label("blocks")
	for group := range groupCount {
		for _, s := range streams {
			s.emitGroup(group, roundConstants)
		}
	}
	for _, s := range streams {
		for half, state := range s.state {
			VPADDD(s.savedState.Offset(half*registerSize), state, state)
			VMOVDQU(state, s.savedState.Offset(half*registerSize))
		}
		ADDQ(Imm(blockSize), s.data.Base)
	}
	DECQ(blockCount)
	JNZ(LabelRef("blocks"))
	RET()
	Generate()
}
