package imaging

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

func drawValues(random *rand.Rand, low, high float32) (values [Size]float32) {
	for index := range values {
		values[index] = low + (high-low)*random.Float32()
	}
	return values
}

func drawImage(random *rand.Rand) (image [Size]byte) {
	for index := range image {
		image[index] = byte(random.Uint32())
	}
	return image
}

func TestKernelsMatchPortableCode(t *testing.T) {
	hasAVX512 := linalg.HasAVX512
	defer func() { linalg.HasAVX512 = hasAVX512 }()
	random := rand.New(rand.NewPCG(1, 2))
	for _, linalg.HasAVX512 = range []bool{hasAVX512, false} {
		image := drawImage(random)
		x := drawValues(random, -3, Side+3)
		y := drawValues(random, -3, Side+3)
		// Nearby points take the permutation path, and distant ones the gather path.
		for pixel := range Size {
			if pixel/16%4 != 1 {
				y[pixel] = float32(pixel/Side) + 6.5*random.Float32() - 3
			}
		}
		x[0] = float32(math.NaN())
		y[1] = float32(math.Inf(-1))
		x[2] = 1e30
		y[2] = 1e30
		var expected, actual [Size]float32
		resamplePortable(&expected, &image, &x, &y)
		resample(&actual, &image, &x, &y)
		require.InDeltaSlice(t, expected[:], actual[:], 1e-3)

		values := drawValues(random, -0.5, 1.5)
		amplitudes := drawValues(random, 0, 1)
		noise := drawValues(random, -1, 1)
		expected = values
		actual = values
		addTexturePortable(&expected, &amplitudes, &noise, 5, 0.1)
		addTexture(&actual, &amplitudes, &noise, 5, 0.1)
		require.InDeltaSlice(t, expected[:], actual[:], 1e-5)

		var expectedImage [Size]byte
		values[0] = 1e20
		values[1] = -1e20
		quantizePortable(&expectedImage, &values, 255)
		quantize(&image, &values, 255)
		require.Equal(t, expectedImage, image)
	}
}

func TestPixelHistogramMatchesDirectCounting(t *testing.T) {
	hasAVX2 := linalg.HasAVX2
	defer func() { linalg.HasAVX2 = hasAVX2 }()
	random := rand.New(rand.NewPCG(5, 6))
	pixels := []byte{}
	for range 700 {
		image := drawImage(random)
		image[5] = 255 // One bin must count past the range of a byte.
		pixels = append(pixels, image[:]...)
	}
	rows := random.Perm(700)[:600]
	expected := linalg.NewMatrix(Size, BinCount)
	for _, row := range rows {
		for pixel, value := range GetImage(pixels, row) {
			expected.Row(pixel)[value/16]++
		}
	}
	for _, linalg.HasAVX2 = range []bool{hasAVX2, false} {
		histogram := new(PixelHistogram)
		histogram.AddImages(pixels, rows)
		require.Equal(t, expected, histogram.GroupByPixel())
	}
}

func TestSumsMatchDirectArithmetic(t *testing.T) {
	hasAVX2 := linalg.HasAVX2
	defer func() { linalg.HasAVX2 = hasAVX2 }()
	noise := drawImage(rand.New(rand.NewPCG(7, 8)))
	white := slices.Repeat([]byte{255}, Size)
	for _, linalg.HasAVX2 = range []bool{hasAVX2, false} {
		var sums [Size]uint32
		AddImage(&sums, noise[:])
		AddImage(&sums, white)
		for pixel, sum := range sums {
			require.Equal(t, 255+uint32(noise[pixel]), sum)
		}
	}
}

func TestDCTMatchesItsDefinitionAndInverts(t *testing.T) {
	image := drawImage(rand.New(rand.NewPCG(3, 4)))
	dct := new(DCT)
	var coefficients, restored [Size]float32
	dct.TransformBytes(coefficients[:], image[:], 12)
	expected := 0.0
	for pixel, value := range image {
		row := float64(pixel/Side) + 0.5
		column := float64(pixel%Side) + 0.5
		expected += float64(value) * math.Cos(math.Pi*3*row/Side) * math.Cos(math.Pi*7*column/Side) * 2 / Side
	}
	require.InDelta(t, expected, coefficients[3*12+7], 1e-2)

	dct.TransformBytes(coefficients[:], image[:], Side)
	dct.Invert(restored[:], coefficients[:], Side)
	require.InDeltaSlice(t, image[:], restored[:], 1e-2)
}

func TestWarpJacobianPredictsASmallWarp(t *testing.T) {
	var image [Size]byte
	for pixel := range image {
		image[pixel] = byte(3*(pixel/Side) + 5*(pixel%Side))
	}
	template := make([]float32, Size)
	warped := make([]float32, Size)
	linalg.ConvertBytes(template, image[:])
	jacobian := ComputeWarpJacobian(template)
	coordinates := linalg.NewMatrix(1, 2*Size)
	for parameter := range WarpParameterCount {
		warp := linalg.NewMatrix(1, WarpParameterCount)
		warp.Data[parameter] = 0.25
		ComputeCoordinates(coordinates, warp)
		Resample(warped, image[:], coordinates.Data)
		const pixel = 9*Side + 17
		require.InDelta(t, 0.25*jacobian.Row(parameter)[pixel], warped[pixel]-template[pixel], 1e-3)
	}
}

func TestCombinerMatchesFloatArithmetic(t *testing.T) {
	hasAVX2, hasAVX512 := linalg.HasAVX2, linalg.HasAVX512
	defer func() { linalg.HasAVX2, linalg.HasAVX512 = hasAVX2, hasAVX512 }()
	random, combiner := rand.New(rand.NewPCG(9, 9)), new(Combiner)
	for _, termCount := range []int{MaxTermCount, 7, 2, 1, 0} {
		mean, imageCount := drawImage(random), 1+random.IntN(CombinationCount)
		var terms []byte
		for term := range termCount {
			image := drawImage(random)
			terms = append(terms, image[:]...)
			for index := range combiner.Factors {
				combiner.Factors[index][term] = int16(random.IntN(513) - 256)
			}
		}
		expected := make([][Size]byte, imageCount)
		for index := range imageCount * Size {
			sum := float64(mean[index%Size])
			for term, factor := range combiner.Factors[index/Size][:termCount] {
				sum += float64(factor) * (float64(terms[term*Size+index%Size]) - 128) / CombinationUnit
			}
			expected[index/Size][index%Size] = byte(min(max(math.RoundToEven(sum), 0), 255))
		}
		combiner.Load(mean[:], terms, 128)
		for _, kernels := range [][2]bool{{hasAVX2, hasAVX512}, {hasAVX2, false}, {}} {
			linalg.HasAVX2, linalg.HasAVX512 = kernels[0], kernels[1]
			clear(combiner.Images[:])
			combiner.Combine(imageCount)
			require.Equal(t, expected, combiner.Images[:imageCount])
		}
	}
}

func drawWords(random *rand.Rand, words []int16, shift int) []int16 {
	for index := range words {
		words[index] = int16(random.Uint32()) >> shift
	}
	return words
}

func TestFixedKernelsMatchPortableCode(t *testing.T) {
	hasAVX2 := linalg.HasAVX2
	defer func() { linalg.HasAVX2 = hasAVX2 }()
	for trial := range 60 {
		var outputs [2][]any
		for index := range outputs {
			linalg.HasAVX2 = hasAVX2 && index == 0
			random := rand.New(rand.NewPCG(1, uint64(trial)))
			// The later trials saturate and wrap around.
			magnitude := 0.02 * float32(math.Pow(1.15, float64(trial)))
			drawFloats := func(rowCount, columnCount int, limit float32) linalg.Matrix {
				matrix := linalg.NewMatrix(rowCount, columnCount)
				for index := range matrix.Data {
					matrix.Data[index] = limit * (2*random.Float32() - 1)
				}
				return matrix
			}
			group, shader, warper := new(ImageGroup), &Shader{BlackLevel: 800}, new(Warper)
			model := NewLinearModel(drawFloats(1, Size, 1).Data, drawFloats(trial%7, Size, magnitude))
			group.CombineImages(model, drawFloats(FixedGroupSize, trial%7, 5))
			noise := drawWords(random, make([]int16, Size), 3)
			texture := NewTextureModel(drawFloats(1, Size, 2).Data, drawFloats(1, Size, magnitude).Data)
			shader.DrawTexture(texture, noise, noise[300:], random.Float64())
			shader.ShadeImage(&warper.Input.Pixels, &group.Images[trial%FixedGroupSize], 370*random.Float64())
			AddNoise(&warper.Input.Pixels, noise, byte(4*trial))
			warper.WarpImage(
				[]*WarpBasis{SineWarps, CosineWarps}[trial%2],
				drawFloats(1, WarpParameterCount, magnitude).Data,
			)
			var coefficients FrequencyBlock
			TransformFixed(&coefficients, &warper.Output)
			outputs[index] = []any{group.Images, warper.Input.Pixels, warper.Output.Pixels, coefficients}
		}
		for step := range outputs[0] {
			require.True(t, outputs[0][step] == outputs[1][step], "step %d of trial %d", step, trial)
		}
	}
}

func TestFixedTransformApproximatesTheFloatOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, pixels := range [][Size]byte{drawImage(random), [Size]byte(slices.Repeat([]byte{255}, Size))} {
		var expected, actual FrequencyBlock
		new(DCT).TransformBytes(expected[:], pixels[:], RecordBlockSide)
		TransformFixed(&actual, &PaddedImage{Pixels: pixels})
		require.InDeltaSlice(t, expected[:], actual[:], 1)
	}
}

func TestWarperApproximatesResample(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var image [Size]byte
	warper := new(Warper)
	for pixel := range image {
		image[pixel] = byte(3*(pixel%Side) + 6*(pixel/Side))
		warper.Input.Pixels[transposeIndex(pixel)] = image[pixel]
	}
	for parameter := range WarpParameterCount {
		warps, coordinates := linalg.NewMatrix(1, WarpParameterCount), linalg.NewMatrix(1, 2*Size)
		warps.Data[parameter] = 3*random.Float32() - 1.5
		ComputeCoordinates(coordinates, warps)
		var expected [Size]float32
		Resample(expected[:], image[:], coordinates.Data)
		warper.WarpImage(SineWarps, warps.Data)
		require.InDeltaSlice(t, expected[:], warper.Output.Pixels[:], 0.6, "parameter %d", parameter)
	}
}

// Sines and cosines differ between processors by about 1e-11 of these units.
func TestNoFixedBasisValueIsNearARoundingBoundary(t *testing.T) {
	for position := range Side {
		for index := range WarpOrder {
			for _, value := range []float64{
				computeUnitCosine(index, position), math.Sqrt2 * math.Sin(computePhase(index+1, position)),
			} {
				_, fraction := math.Modf(math.Abs(value * warpBasisUnit))
				require.Greater(t, math.Abs(fraction-0.5), 1e-6)
			}
		}
	}
}

func TestFeaturesApproximateTheFloatTransform(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	images := [][Size]byte{[Size]byte(slices.Repeat([]byte{255}, Size))}
	// An image that has the signs of one frequency gives it the largest sums.
	for feature := range len(Features{}) {
		var extreme [Size]byte
		for pixel := range extreme {
			if cosines.Row(feature / FeatureSide)[pixel/Side]*cosines.Row(feature % FeatureSide)[pixel%Side] > 0 {
				extreme[pixel] = 255
			}
		}
		images = append(images, extreme, drawImage(random))
	}
	var mean, features, portable Features
	var expected [len(features)]float32
	for _, image := range images {
		new(DCT).TransformBytes(expected[:], image[:], FeatureSide)
		for index := range mean {
			mean[index] = int16(random.IntN(7000) - 3500)
			expected[index] -= float32(mean[index])
		}
		TransformFeatures(&features, &mean, image[:])
		transformFeaturesPortable(&portable, &mean, &image)
		require.Equal(t, portable, features)
		require.InDeltaSlice(t, expected[:], features[:], 2)
	}
}
