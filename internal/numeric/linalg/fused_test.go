package linalg

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMultiplyAddRoundsOnce(t *testing.T) {
	const epsilon = 1.0 / (1 << 23)
	// In float64, each of these sums rounds to a tie of two float32 values.
	operands := [][3]float32{
		{1 + epsilon, (1 - epsilon) * epsilon / 2, 1 + epsilon},
		{-1 - epsilon, (1 - epsilon) * epsilon / 2, 1 + epsilon},
		{1 + epsilon, (1 - epsilon) * epsilon / 2, -1 - epsilon},
		{1 + 1.0/4096, 1 + 1.0/4096, 1e-30},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		var drawn [3]float32
		for index := range drawn {
			drawn[index] = float32(math.Ldexp(float64(random.IntN(1<<14)-1<<13), -random.IntN(90)))
		}
		operands = append(operands, drawn)
	}
	for _, values := range operands {
		convert := func(index int) *big.Float { return big.NewFloat(float64(values[index])).SetPrec(1000) }
		product := new(big.Float).Mul(convert(0), convert(1))
		expected, _ := product.Add(product, convert(2)).Float32()
		require.True(t, expected == MultiplyAdd(values[0], values[1], values[2]), values)
		require.True(t, expected == emulateMultiplyAdd(values[0], values[1], values[2]), values)
	}
}
