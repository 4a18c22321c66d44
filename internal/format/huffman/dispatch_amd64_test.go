//go:build !purego

package huffman

import (
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/huff0"
	"github.com/stretchr/testify/require"
)

func TestHuffmanKernelMatchesPortableCode(t *testing.T) {
	if !hasBMI2 {
		t.Skip("the processor lacks BMI2")
	}
	defer func() { hasBMI2 = true }()
	random := rand.New(rand.NewPCG(5, 6))
	for _, scale := range []float64{0.3, 2, 40} {
		symbols := drawSymbols(random, 20_001, 8, scale)
		code, err := NewCode(symbols, new(huff0.Scratch))
		require.NoError(t, err)
		hasBMI2 = true
		block := code.EncodeBlock(make([]byte, 2*len(symbols)), symbols)
		hasBMI2 = false
		require.Equal(t, block, code.EncodeBlock(make([]byte, 2*len(symbols)), symbols))
	}
}
