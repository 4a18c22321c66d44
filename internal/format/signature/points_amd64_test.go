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
