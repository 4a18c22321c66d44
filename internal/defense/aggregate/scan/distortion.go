package scan

import (
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/neural"
)

// These values are part of the stored format. They keep every partial sum below maxExactSum.
const (
	// warpBlockSide is the number of frequencies of a warp along each axis.
	warpBlockSide = 4
	// Strengths up to maxWarpStrength displace a point by 0.65 pixels along each axis, in root mean square.
	maxWarpStrength, pixelUnit = 16, 1 << 17
	// Interpolation is exact because coordinates are rounded to subpixelCount steps in each pixel.
	subpixelCount = 16
	// maxNoiseSigma bounds each image's own level of white noise before votedVersion, in gray levels.
	maxNoiseSigma = 80
	// The images of one batch choose their warps and noise from pools of these sizes.
	warpPoolSize, pixelNoisePoolSize = 512, 1 << 16
)

// columnWarp and rowWarp convert a warp's coefficients to the coordinates of each pixel.
var (
	columnWarp = newWarpLayer(func(pixel int) int { return pixel % imaging.Side })
	rowWarp    = newWarpLayer(func(pixel int) int { return pixel / imaging.Side })
)

func newWarpLayer(getCoordinate func(pixel int) int) neural.Layer {
	l := neural.NewLayer(warpBlockSide*warpBlockSide, imaging.Size)
	for pixel := range imaging.Size {
		l.GetBiases()[pixel] = float32(pixelUnit * getCoordinate(pixel))
		for index := range l.RowCount - 1 {
			vertical := index / warpBlockSide
			horizontal := index % warpBlockSide
			cosine := basis.Row(vertical)[pixel/imaging.Side] * basis.Row(horizontal)[pixel%imaging.Side]
			frequency := math.Sqrt(float64(1 + vertical*vertical + horizontal*horizontal))
			l.Row(index)[pixel] = float32(math.Round(float64(cosine) / maxWarpStrength / frequency))
		}
	}
	return l
}

// distortImages gives each image a smooth warp and white noise, as the versions before votedVersion do.
func distortImages(pixels []byte, warpStrength uint8, random *rand.ChaCha8) {
	values := make([]float32, imaging.Size)
	noise := drawNoisePool(random)
	warps := drawWarps(warpStrength, random)
	for image := range slices.Chunk(pixels, imaging.Size) {
		warpImage(values, image, warps, random)
		// The cube leaves most images nearly clean, as real ones are.
		uniform := random.Uint64() >> 48
		sigma := maxNoiseSigma * uniform * uniform * uniform >> 48
		linalg.AddScaled(values, noise.drawWindow(random), float32(sigma))
		imaging.Quantize(image, values, 1)
	}
}

// warpImage applies a random row of warps, which restores variation that a Gaussian lacks.
func warpImage(values []float32, image []byte, warps linalg.Matrix, random *rand.ChaCha8) {
	imaging.Resample(values, image, warps.Row(int(random.Uint64()%warpPoolSize)))
}

// noisePool holds nearly normal values. A random window of them is one noise vector.
type noisePool []float32

func drawNoisePool(random *rand.ChaCha8) noisePool {
	pool := make(noisePool, pixelNoisePoolSize+imaging.Size)
	for index := range pool {
		pool[index] = float32(drawNormal(random)) / normalUnit
	}
	return pool
}

// drawWindow returns at least imaging.Size values.
func (p noisePool) drawWindow(random *rand.ChaCha8) []float32 {
	return p[random.Uint64()%pixelNoisePoolSize:]
}

// drawWarps returns warpPoolSize rows of coordinates for imaging.Resample.
func drawWarps(maxStrength uint8, random *rand.ChaCha8) linalg.Matrix {
	coefficients := linalg.NewMatrix(warpPoolSize, 2*warpBlockSide*warpBlockSide)
	coordinates := linalg.NewMatrix(warpPoolSize, 2*imaging.Size)
	for row := range slices.Chunk(coefficients.Data, coefficients.ColumnCount) {
		strength := int32(random.Uint64() % (uint64(maxStrength) + 1))
		for index := range row {
			row[index] = float32(strength * drawNormal(random))
		}
	}
	for axis, warp := range []neural.Layer{columnWarp, rowWarp} {
		inputs := coefficients.SliceColumns(axis*coefficients.ColumnCount/2, (axis+1)*coefficients.ColumnCount/2)
		warp.ComputeOutputs(coordinates.SliceColumns(axis*imaging.Size, (axis+1)*imaging.Size), inputs)
	}
	linalg.RoundScaled(coordinates.Data, float32(subpixelCount)/pixelUnit)
	linalg.Scale(coordinates.Data, 1.0/subpixelCount)
	// The limit that imaging.Resample applies is not a whole number of steps.
	const maxCoordinate = imaging.Side - 1 - 1.0/subpixelCount
	for index, coordinate := range coordinates.Data {
		if coordinate > maxCoordinate {
			coordinates.Data[index] = maxCoordinate
		}
	}
	return coordinates
}
