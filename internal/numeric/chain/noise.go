package chain

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"sync"
)

const (
	// noiseCount is the number of equally likely values of a noise distribution, and noiseUnit the integer
	// value of 1. Both are part of the format of a Sampler.
	noiseCount = 1 << 16
	noiseBits  = outputBits + 1
	noiseUnit  = 1 << noiseBits
)

// noiseTable holds a distribution's quantiles in a fixed random order, and then the first few again.
//
// A group of rows reads adjacent values from a random offset, which is new for each node. So each row gets
// independent noise in every node, and one random number serves a whole group.
type noiseTable [noiseCount + groupRowCount]int16

var (
	getLogisticNoise = sync.OnceValue(func() *noiseTable { return newNoiseTable(computeLogit) })
	getGumbelNoise   = sync.OnceValue(func() *noiseTable { return newNoiseTable(computeGumbelQuantile) })
)

func computeGumbelQuantile(rank float64) float64 { return -math.Log(-math.Log(rank)) }

// newNoiseTable is equal on every processor: a test shows that no quantile is near a rounding boundary.
func newNoiseTable(computeQuantile func(rank float64) float64) *noiseTable {
	table := new(noiseTable)
	random := rand.NewChaCha8([32]byte{})
	for index := range noiseCount {
		other, _ := bits.Mul64(random.Uint64(), uint64(index+1))
		table[index] = table[other]
		table[other] = int16(math.Round(computeQuantile((float64(index)+0.5)/noiseCount) * noiseUnit))
	}
	copy(table[noiseCount:], table[:])
	return table
}
