package scan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/codec"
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

// Release 0.5.0 gave the digests of floatFormat with AVX2.
func TestSamplesAreEqualOnEveryInstructionSet(t *testing.T) {
	hasAVX2, hasAVX512 := linalg.HasAVX2, linalg.HasAVX512
	defer func() { linalg.HasAVX2, linalg.HasAVX512 = hasAVX2, hasAVX512 }()
	for _, test := range []struct {
		format   codec.Format
		encoding schema.Encoding
		expected string
	}{
		{floatFormat, schema.EncodingRaw, "b03eb455cfcf0427268aaa86d949bac6e5944ff5d312385d69d11c1dcfb9a8a7"},
		{floatFormat, schema.EncodingCompact, "56ddea3404b8568403da40e7c6a2b6a05c1bedc5231ccf31da3ff36b31f1214e"},
		{fixedFormat, schema.EncodingCompact, "3160979c1dd5bf6f6df1410c7dfb68e6de26c2377f21f142a66ccad8d07c7559"},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		components := []component{drawComponent(random, 0, 37), drawComponent(random, 1, 5)}
		generator, err := Load(simulator.ScanSchema().ResolveEncoding(test.encoding), test.format.Marshal(components))
		require.NoError(t, err)
		require.Equal(t, test.format.Marshal(components), generator.Marshal())
		for _, kernels := range [][2]bool{{hasAVX2, hasAVX512}, {hasAVX2, false}, {false, false}} {
			linalg.HasAVX2, linalg.HasAVX512 = kernels[0], kernels[1]
			upload := generator.SampleUpload([32]byte{1}, 3001)
			assert.Equal(
				t,
				test.expected,
				digest.Sum(upload.Content).String(),
				"%v with AVX2, AVX-512: %v",
				test,
				kernels,
			)
		}
	}
}

func TestFixedPointKeepsTheImagesAndTheTexturesVariance(t *testing.T) {
	const rowCount = 2000
	random := rand.New(rand.NewPCG(1, 2))
	c := drawComponent(random, 0, 20)
	// The loadings are white noise, which magnifies the second-order difference of large warps.
	linalg.Scale(c.Mean[:poseSize], 0.2)
	for pixel := range imaging.Size {
		c.Mean[poseSize+pixel] = float32(pixel%imaging.Side+pixel/imaging.Side*2) / 100
		c.Amplitudes[pixel] = float32(pixel%imaging.Side) / 500
	}
	for frequency := range imaging.Size {
		c.Spectrum[frequency] = 4 / float32(1+frequency%imaging.Side)
	}
	// measureDistances returns the root mean square difference of a's and b's pixels in each quarter of the images.
	measureDistances := func(a, b []byte) (distances [4]float64) {
		for index := range a {
			difference := float64(a[index]) - float64(b[index])
			distances[index%imaging.Size/(imaging.Size/2)*2+index%imaging.Side/(imaging.Side/2)] += difference * difference
		}
		for quarter, sum := range distances {
			distances[quarter] = math.Sqrt(sum / float64(len(a)/len(distances)))
		}
		return distances
	}
	var smoothImages [2][]byte
	var textureLevels [2][4]float64
	for index, format := range []codec.Format{floatFormat, fixedFormat} {
		samplePixels := func(c component) []byte {
			g, err := newGenerator(
				simulator.ScanSchema().ResolveEncoding(schema.EncodingCompact),
				format,
				[]component{c},
			)
			require.NoError(t, err)
			return g.Sample([32]byte{}, rowCount).Pixels()
		}
		smooth := c
		smooth.Amplitudes = make([]float32, imaging.Size)
		smoothImages[index] = samplePixels(smooth)
		textureLevels[index] = measureDistances(smoothImages[index], samplePixels(c))
	}
	distances := measureDistances(smoothImages[0], smoothImages[1])
	t.Log(distances, textureLevels)
	require.Less(t, slices.Max(distances[:]), 3.0)
	require.InEpsilonSlice(t, textureLevels[0][:], textureLevels[1][:], 0.03)
}
