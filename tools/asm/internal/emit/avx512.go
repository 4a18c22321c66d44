package emit

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	// ZMMSize is the size of a 512-bit register in bytes.
	ZMMSize = 64
	// ByteTableSize and WordTableSize are the sizes of a [256]byte and of a simd.WordTable.
	ByteTableSize, WordTableSize = 256, 512
)

// LoadZMM returns a register with the 64 bytes at source, or a copy of a register.
func LoadZMM(source operand.Op) reg.VecVirtual {
	vector := build.ZMM()
	build.VMOVDQU64(source, vector)
	return vector
}

// NewZeroZMM returns a register of zeros.
func NewZeroZMM() reg.VecVirtual {
	vector := build.ZMM()
	build.VXORPS(vector, vector, vector) // avo takes VPXORQ to read its inputs.
	return vector
}

// BroadcastZMM returns a register of copies of the 32 bits at source, in memory or in a register.
func BroadcastZMM(source operand.Op) reg.VecVirtual {
	vector := build.ZMM()
	build.VPBROADCASTD(source, vector)
	return vector
}

// BroadcastConstantZMM returns a register of copies of value.
func BroadcastConstantZMM(value int32) reg.VecVirtual {
	scalar := build.GP32()
	build.MOVL(operand.U32(uint32(value)), scalar)
	return BroadcastZMM(scalar)
}

// DeclareBytes declares a constant vector, whose byte i is getByte(i).
func DeclareBytes(name string, getByte func(index int) int) operand.Mem {
	address := build.GLOBL(name, build.RODATA|build.NOPTR)
	for offset := 0; offset < ZMMSize; offset += 8 {
		var word uint64
		for index := range 8 {
			word |= uint64(byte(getByte(offset+index))) << (8 * index)
		}
		build.DATA(offset, operand.U64(word))
	}
	return address
}

// DeclareTransposition declares the VPERMB indexes that transpose a 4x4 matrix of 32-bit elements. It converts
// between the order of rows and the order in which two packs or unpacks, which stay within lanes, leave them.
func DeclareTransposition() operand.Mem {
	return DeclareBytes("transposition", func(index int) int { return index/4%4*16 + index/16*4 + index%4 })
}

// Codes holds 64 indexes into tables of 256 entries.
type Codes struct {
	vector           reg.VecVirtual
	isLower, isUpper reg.OpmaskVirtual
}

// NewCodes prepares the lookups of the bytes of vector.
func NewCodes(vector reg.VecVirtual) Codes {
	codes := Codes{vector, build.K(), build.K()}
	build.VPMOVB2M(vector, codes.isUpper)
	build.KNOTQ(codes.isUpper, codes.isLower)
	return codes
}

// LookUpBytes returns the entries of a [256]byte.
func (c Codes) LookUpBytes(table operand.Mem) reg.VecVirtual {
	// A masked VPERMI2B keeps the indexes of the other half.
	result := LoadZMM(c.vector)
	build.VPERMI2B(table.Offset(ZMMSize), LoadZMM(table), c.isLower, result)
	build.VPERMI2B(table.Offset(3*ZMMSize), LoadZMM(table.Offset(2*ZMMSize)), c.isUpper, result)
	return result
}

// LookUpWords returns the entries of a simd.WordTable, for the lower and the upper 8 codes of each lane.
func (c Codes) LookUpWords(table operand.Mem) [2]reg.VecVirtual {
	low, high := c.LookUpBytes(table), c.LookUpBytes(table.Offset(ByteTableSize))
	words := [2]reg.VecVirtual{build.ZMM(), build.ZMM()}
	build.VPUNPCKLBW(high, low, words[0])
	build.VPUNPCKHBW(high, low, words[1])
	return words
}

// StorePairs writes to a [64]int32 the entries of two adjacent simd.WordTables, in its low and high halves.
// The codes must be transposed; see DeclareTransposition.
func StorePairs(lowCodes, highCodes Codes, tables, output operand.Mem) {
	low, high := lowCodes.LookUpWords(tables), highCodes.LookUpWords(tables.Offset(WordTableSize))
	for half := range low {
		for quarter, unpackWords := range []func(...operand.Op){build.VPUNPCKLWD, build.VPUNPCKHWD} {
			pairs := build.ZMM()
			unpackWords(high[half], low[half], pairs)
			build.VMOVDQU64(pairs, output.Offset((2*half+quarter)*ZMMSize))
		}
	}
}
