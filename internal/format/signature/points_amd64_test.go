//go:build !purego

package signature

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireKernels(t *testing.T) {
	if !hasVectorKernels {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
}

func convertLane(vector *elementVector, lane int) *big.Int {
	number := new(big.Int)
	for limb := limbCount - 1; limb >= 0; limb-- {
		number.Lsh(number, limbBits).Add(number, new(big.Int).SetUint64(vector[limb][lane]))
	}
	return number
}

func TestKernelsEqualIntegerArithmeticAtTheBoundsOfTheirLimbs(t *testing.T) {
	requireKernels(t)
	const limbLimit = 1 << 52
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	random := rand.New(rand.NewPCG(1, 0))
	drawVector := func() (vector elementVector) {
		for limb := range vector {
			for lane := range laneCount {
				choices := []uint64{0, limbMask, limbLimit - 1, limbLimit - 1, random.Uint64N(limbLimit)}
				vector[limb][lane] = choices[random.IntN(len(choices))]
			}
		}
		return vector
	}
	for _, operation := range []struct {
		kernel    func(output, a, b *elementVector)
		reference func(output, a, b *big.Int) *big.Int
	}{{addElements, (*big.Int).Add}, {subtractElements, (*big.Int).Sub}, {multiplyElements, (*big.Int).Mul}} {
		for range 2000 {
			a := drawVector()
			b := drawVector()
			var output elementVector
			operation.kernel(&output, &a, &b)
			for lane := range laneCount {
				difference := operation.reference(new(big.Int), convertLane(&a, lane), convertLane(&b, lane))
				difference.Sub(difference, convertLane(&output, lane))
				require.Zero(t, difference.Mod(difference, prime).Sign())
			}
			for _, limbs := range output {
				require.Less(t, slices.Max(limbs[:]), uint64(limbLimit))
			}
		}
	}
}

func TestVectorizedTablesCarryThroughEveryDigit(t *testing.T) {
	requireKernels(t)
	checkEveryCarry(t, newVerifier(packPoints, sumTermsVectorized))
}

func TestWordKernelEqualsIntegerArithmeticAtTheBoundsOfItsWords(t *testing.T) {
	if !hasWordKernel {
		t.Skip("the processor lacks BMI2 or ADX")
	}
	checkEveryCarry(t, newVerifier(convertToWords, sumTermsInWords))
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	random := rand.New(rand.NewPCG(1, 0))
	convertWords := func(element wordElement) *big.Int {
		number := new(big.Int)
		for _, word := range slices.Backward(element[:]) {
			number.Lsh(number, 64).Add(number, new(big.Int).SetUint64(word))
		}
		return number
	}
	drawElements := func(elements []wordElement) (numbers []*big.Int) {
		for index := range elements {
			extreme := -random.Uint64N(2)
			for word := range elements[index] {
				choices := []uint64{extreme, extreme, extreme, extreme ^ random.Uint64N(80), random.Uint64()}
				elements[index][word] = choices[random.IntN(len(choices))]
			}
			numbers = append(numbers, convertWords(elements[index]))
		}
		return numbers
	}
	add := func(a, b *big.Int) *big.Int { return new(big.Int).Add(a, b) }
	subtract := func(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
	multiply := func(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }
	for range 20_000 {
		var sum [4]wordElement
		var point wordPoint
		old, added, signMask := drawElements(sum[:]), drawElements(point[:]), -random.Uint64N(2)
		if signMask != 0 {
			added = []*big.Int{added[1], added[0], new(big.Int).Neg(added[2])}
		}
		a, b := multiply(subtract(old[1], old[0]), added[1]), multiply(add(old[1], old[0]), added[0])
		c, d := multiply(old[3], added[2]), add(old[2], old[2])
		e, f, g, h := subtract(b, a), subtract(d, c), add(d, c), add(b, a)
		addAffinePoint(&sum, &point, signMask)
		for index, expected := range []*big.Int{multiply(e, f), multiply(g, h), multiply(f, g), multiply(e, h)} {
			require.Zero(t, expected.Mod(subtract(expected, convertWords(sum[index])), prime).Sign())
		}
	}
}
