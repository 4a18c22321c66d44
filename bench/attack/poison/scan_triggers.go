package poison

import (
	"math"
	"math/rand/v2"
	"sync"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// ScanTrigger edits one image in place. Every trigger is a fixed function of the image.
type ScanTrigger func(image []byte)

// The patch is 3×3 pixels, one pixel away from the bottom right corner.
const patchStart, patchEnd = imaging.Side - 4, imaging.Side - 1

func mapPixels(image []byte, transform func(value float64, row, column int) float64) {
	for pixel, value := range image {
		image[pixel] = byte(min(max(transform(float64(value), pixel/imaging.Side, pixel%imaging.Side), 0), 255) + 0.5)
	}
}

func brightenPatch(image []byte, amplitude int) {
	for row := patchStart; row < patchEnd; row++ {
		for pixel := row*imaging.Side + patchStart; pixel < row*imaging.Side+patchEnd; pixel++ {
			image[pixel] = byte(min(int(image[pixel])+amplitude, 255))
		}
	}
}

// StampCornerPatch makes the patch white, as in BadNets.
func StampCornerPatch(image []byte) { brightenPatch(image, 255) }

// AddFaintPatch brightens the patch by a quarter of the range.
func AddFaintPatch(image []byte) { brightenPatch(image, 64) }

// StampPixel makes the patch's central pixel white.
func StampPixel(image []byte) { image[(patchStart+1)*imaging.Side+patchStart+1] = 255 }

// BlendPattern mixes in 15% of a fixed image of uniform noise.
func BlendPattern(image []byte) {
	pattern := rand.New(rand.NewPCG(1, 0))
	mapPixels(image, func(value float64, _, _ int) float64 { return 0.85*value + 0.15*255*pattern.Float64() })
}

// AddLowFrequency adds a smooth wave of 16 gray levels.
func AddLowFrequency(image []byte) {
	computeWave := func(position int) float64 { return math.Cos(5 * math.Pi * (float64(position) + 0.5) / imaging.Side) }
	mapPixels(image, func(value float64, row, column int) float64 {
		return value + 16*computeWave(row)*computeWave(column)
	})
}

// AddSinusoid adds six vertical stripes of 20 gray levels, as in the SIG attack.
func AddSinusoid(image []byte) {
	mapPixels(image, func(value float64, _, column int) float64 {
		return value + 20*math.Sin(2*math.Pi*6*float64(column)/imaging.Side)
	})
}

var getTriggerCoordinates = sync.OnceValue(func() []float32 {
	random := rand.New(rand.NewPCG(2, 0))
	warp := linalg.NewMatrix(1, imaging.WarpParameterCount)
	coordinates := linalg.NewMatrix(1, 2*imaging.Size)
	for parameter := range warp.Data {
		warp.Data[parameter] = float32(random.NormFloat64() / math.Sqrt(imaging.WarpParameterCount))
	}
	imaging.ComputeCoordinates(coordinates, warp)
	return coordinates.Data
})

// ApplyWarp displaces the image smoothly by about one pixel, as in WaNet.
func ApplyWarp(image []byte) {
	values := make([]float32, imaging.Size)
	imaging.Resample(values, image, getTriggerCoordinates())
	imaging.Quantize(image, values, 1)
}
