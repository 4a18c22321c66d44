package huffman

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/huff0"
	"github.com/stretchr/testify/require"
)

func drawSymbols(random *rand.Rand, count, bitWidth int, scale float64) []byte {
	symbols := make([]byte, count)
	for index := range symbols {
		symbols[index] = byte(int(random.ExpFloat64()*scale) % (1 << bitWidth))
	}
	return symbols
}

func requireRoundTrip(t *testing.T, code *Code, symbols []byte) {
	block := code.EncodeBlock(make([]byte, len(code.header)+len(symbols)*maxCodeLength/8+64), symbols)
	scratch, streams, err := huff0.ReadTable(block, nil)
	require.NoError(t, err)
	decoded, err := scratch.Decoder().Decompress4X(make([]byte, 0, len(symbols)), streams)
	require.NoError(t, err)
	require.Equal(t, symbols, decoded)
}

func TestCodeOfABlockMatchesTheLibraryDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	var builder huff0.Scratch
	codedCount := 0
	for range 3000 {
		symbolCount := minBlockSize + random.IntN(1<<(1+random.IntN(14)))
		symbols := drawSymbols(random, symbolCount, 1+random.IntN(8), math.Exp(random.Float64()*7-2))
		// These leave gaps between the symbols, and move the most frequent one.
		factor, offset := byte(1+2*random.IntN(8)), byte(random.IntN(2)*random.IntN(256))
		for index := range symbols {
			symbols[index] = symbols[index]*factor + offset
		}
		code, err := NewCode(symbols, &builder)
		require.Equal(t, slices.Min(symbols) == slices.Max(symbols), errors.Is(err, huff0.ErrUseRLE))
		if err == nil {
			requireRoundTrip(t, code, symbols)
			codedCount++
		}
	}
	require.Greater(t, codedCount, 2500)
}

func TestHuffmanBlocksMatchTheLibraryDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var builder huff0.Scratch
	for _, bitWidth := range []int{3, 5, 6, 7, 8} {
		for _, scale := range []float64{0, 0.3, 2, 40} {
			code, err := NewCompleteCode(drawSymbols(random, 5000, bitWidth, scale), bitWidth, &builder)
			require.NoError(t, err)
			for symbolCount := minBlockSize; symbolCount < 20_000; symbolCount += 1 + symbolCount/40 {
				// Uniform symbols have the longest code words.
				symbols := drawSymbols(random, symbolCount, bitWidth, []float64{scale, 1000}[symbolCount%2])
				requireRoundTrip(t, code, symbols)
			}
		}
	}
}
