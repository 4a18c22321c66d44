package emit

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	// BitGroupSize is the number of vectors that CountBits adds at a time. A byte holds the sum of MaxBitGroupCount groups.
	BitGroupSize, MaxBitGroupCount = 1 << groupBitCount, 15
	groupBitCount                  = 4
)

// BitCounter emits AVX2 code that counts, for each of the 256 bits of a vector, the vectors in which it is set.
type BitCounter struct{ masks [3]operand.Mem }

// NewBitCounter declares the constants of a BitCounter, once for each file.
func NewBitCounter() (c BitCounter) {
	for stage, mask := range []int{0x55, 0x33, 0x0f} {
		c.masks[stage] = DeclareBytes(fmt.Sprint("transpositionMask", stage), func(int) int { return mask })
	}
	return c
}

// TransposeBits transposes the 8x8 matrix of bits that each byte position of vectors forms.
func (c BitCounter) TransposeBits(vectors *[8]reg.VecVirtual) {
	for stage, address := range c.masks {
		distance, mask := 1<<stage, build.YMM()
		build.VMOVDQU(address, mask)
		for index, low := range vectors {
			if index&distance != 0 {
				continue
			}
			high, difference := vectors[index+distance], build.YMM()
			build.VPSRLW(operand.U8(distance), low, difference)
			build.VPXOR(high, difference, difference)
			build.VPAND(mask, difference, difference)
			build.VPXOR(difference, high, high)
			build.VPSLLW(operand.U8(distance), difference, difference)
			build.VPXOR(difference, low, low)
		}
	}
}

// CountBits sums groupCount groups with carry-save adders, and counts groupCount down to zero. loadVector returns one
// vector of the group, and advance selects the next group. Byte i of result j is the count of bit j of byte i.
func (c BitCounter) CountBits(
	label string, groupCount reg.Register, loadVector func(index int) reg.VecVirtual, advance func(),
) (sums [8]reg.VecVirtual) {
	// Until the transposition, vector j holds bit j of every count.
	for bit := range sums {
		sums[bit] = build.YMM()
		build.VPXOR(sums[bit], sums[bit], sums[bit])
	}
	// emitCarry adds 1<<bit vectors from index on to the sums below bit, and returns the carry.
	var emitCarry func(bit, index int) reg.VecVirtual
	emitCarry = func(bit, index int) reg.VecVirtual {
		if bit == 0 {
			return loadVector(index)
		}
		first, second := emitCarry(bit-1, index), emitCarry(bit-1, index+1<<(bit-1))
		parity, sum := build.YMM(), sums[bit-1]
		build.VPXOR(first, second, parity)
		build.VPAND(first, second, first)
		build.VPAND(parity, sum, second)
		build.VPXOR(parity, sum, sum)
		build.VPOR(first, second, first)
		return first
	}
	build.Label(label)
	carry := emitCarry(groupBitCount, 0)
	for _, sum := range sums[groupBitCount:] {
		next := build.YMM()
		build.VPAND(carry, sum, next)
		build.VPXOR(carry, sum, sum)
		carry = next
	}
	advance()
	build.DECQ(groupCount)
	build.JNZ(operand.LabelRef(label))
	c.TransposeBits(&sums)
	return sums
}
