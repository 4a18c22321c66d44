package batchfile

import (
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/huff0"
	"github.com/stretchr/testify/require"
)

func TestHuffmanBlocksMatchTheLibraryDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	drawSymbols := func(count, bitWidth int, scale float64) []byte {
		symbols := make([]byte, count)
		for index := range symbols {
			symbols[index] = byte(int(random.ExpFloat64()*scale) % (1 << bitWidth))
		}
		return symbols
	}
	var builder huff0.Scratch
	for _, bitWidth := range []int{3, 5, 6, 7, 8} {
		for _, scale := range []float64{0, 0.3, 2, 40} {
			code, err := newHuffmanCode(drawSymbols(5000, bitWidth, scale), bitWidth, &builder)
			require.NoError(t, err)
			for symbolCount := minBlockSize; symbolCount < 20_000; symbolCount += 1 + symbolCount/40 {
				// Uniform symbols have the longest code words.
				symbols := drawSymbols(symbolCount, bitWidth, []float64{scale, 1000}[symbolCount%2])
				block := code.encodeBlock(make([]byte, len(code.header)+symbolCount*maxCodeLength/8+64), symbols)
				scratch, streams, err := huff0.ReadTable(block, nil)
				require.NoError(t, err)
				decoded, err := scratch.Decoder().Decompress4X(make([]byte, 0, symbolCount), streams)
				require.NoError(t, err)
				require.Equal(t, symbols, decoded)
			}
		}
	}
}
