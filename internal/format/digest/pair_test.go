package digest

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSumPairEqualsSum(t *testing.T) {
	content := make([]byte, 400_000)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content) // It never fails.
	sizes := []int{0, 1, 55, 56, 63, 64, 65, 127, 128, 1000, 65_535, 65_536, 65_600, 131_072, 199_999}
	for offset, firstSize := range sizes {
		for _, secondSize := range sizes {
			first, second := content[offset:][:firstSize], content[len(content)-secondSize:]
			firstDigest, secondDigest := SumPair(first, second)
			require.Equal(t, [2]Digest{Sum(first), Sum(second)}, [2]Digest{firstDigest, secondDigest},
				"sizes %d and %d", firstSize, secondSize)
		}
	}
}

func BenchmarkSumPair(b *testing.B) {
	first, second := make([]byte, 700_000), make([]byte, 700_000)
	b.Run("interleaved", func(b *testing.B) {
		for b.Loop() {
			SumPair(first, second)
		}
	})
	b.Run("serial", func(b *testing.B) {
		for b.Loop() {
			Sum(first)
			Sum(second)
		}
	})
}
