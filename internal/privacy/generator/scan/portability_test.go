package scan

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// drawComponent uses only exact arithmetic, because a fit may differ between processors.
func drawComponent(random *rand.Rand, label byte, rank int) component {
	drawValues := func(count, low, high int) []float32 {
		values := make([]float32, count)
		for index := range values {
			values[index] = float32(low+random.IntN(high-low)) / 1000
		}
		return values
	}
	return component{
		Label: label, Weight: 1,
		Mean:       append(drawValues(poseSize, -300, 300), drawValues(imaging.Size, 0, 900)...),
		Loadings:   drawValues(rank*featureCount, -40, 40),
		WarpJitter: drawValues(imaging.WarpParameterCount, 0, 100),
		Spectrum:   drawValues(imaging.Size, 0, 2000),
		Amplitudes: drawValues(imaging.Size, 0, 50),
	}
}

// Release 0.5.0 gave these digests with AVX2.
func TestSamplesAreEqualOnEveryInstructionSet(t *testing.T) {
	hasAVX2, hasAVX512 := linalg.HasAVX2, linalg.HasAVX512
	defer func() { linalg.HasAVX2, linalg.HasAVX512 = hasAVX2, hasAVX512 }()
	for encoding, expected := range map[schema.Encoding]string{
		schema.EncodingRaw:     "b03eb455cfcf0427268aaa86d949bac6e5944ff5d312385d69d11c1dcfb9a8a7",
		schema.EncodingCompact: "56ddea3404b8568403da40e7c6a2b6a05c1bedc5231ccf31da3ff36b31f1214e",
	} {
		random := rand.New(rand.NewPCG(1, 2))
		components := []component{drawComponent(random, 0, 37), drawComponent(random, 1, 5)}
		generator, err := newGenerator(simulator.ScanSchema().ResolveEncoding(encoding), components)
		require.NoError(t, err)
		for _, kernels := range [][2]bool{{hasAVX2, hasAVX512}, {hasAVX2, false}, {false, false}} {
			linalg.HasAVX2, linalg.HasAVX512 = kernels[0], kernels[1]
			upload := generator.SampleUpload([32]byte{1}, 3001)
			assert.Equal(
				t,
				expected,
				digest.Sum(upload.Content).String(),
				"%s with AVX2, AVX-512: %v",
				encoding,
				kernels,
			)
		}
	}
}
