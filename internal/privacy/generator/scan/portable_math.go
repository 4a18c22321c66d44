package scan

import (
	"math"
	"math/rand/v2"
)

// The standard library's versions of these functions round differently on each processor. Stored generators
// keep the results that those give on x86-64 with FMA.

// computeExponential is math.Exp for a small x: a Taylor series of x/16 reduced by ln 2, squared four times.
func computeExponential(x float64) float64 {
	const ln2Upper, ln2Lower = 0.69314718055966295651160180568695068359375, 0.28235290563031577122588448175013436e-12
	exponent := math.RoundToEven(x * math.Log2E)
	x = math.FMA(-exponent, ln2Lower, math.FMA(-exponent, ln2Upper, x)) / 16
	series := 1.0 / 40320
	for _, factorial := range [...]float64{5040, 720, 120, 24, 6, 2, 1} {
		series = math.FMA(series, x, 1/factorial)
	}
	excess := float64(x * series)
	for range 3 {
		excess = float64(excess * (excess + 2))
	}
	return math.Ldexp(math.FMA(excess, excess+2, 1), int(exponent))
}

// The ziggurat of Marsaglia and Tsang (2000) has layerCount layers of layerArea, and a tail from tailStart on.
const (
	layerCount = 128
	layerArea  = 9.91256303526217e-3
	tailStart  = 3.442619855899
)

type zigguratLayer struct {
	// A draw whose magnitude is below innerLimit lies under the density.
	innerLimit     uint32
	width, density float32
}

var zigguratLayers = buildZiggurat()

func buildZiggurat() (layers [layerCount]zigguratLayer) {
	const scale = 1 << 31
	computeDensity := func(x float64) float64 { return math.Exp(-x * x / 2) }
	baseWidth := layerArea / computeDensity(tailStart)
	layers[0] = zigguratLayer{uint32(tailStart / baseWidth * scale), float32(baseWidth / scale), 1}
	for index, edge := layerCount-1, float64(tailStart); index > 0; index-- {
		innerEdge := 0.0
		if index > 1 {
			innerEdge = math.Sqrt(-2 * math.Log(layerArea/edge+computeDensity(edge)))
		}
		layers[index] = zigguratLayer{
			uint32(innerEdge / edge * scale),
			float32(edge / scale),
			float32(computeDensity(edge)),
		}
		edge = innerEdge
	}
	return layers
}

// drawNormal is random.NormFloat64, whose test of a wedge the compiler fuses on some processors.
func drawNormal(random *rand.Rand) float64 {
	for {
		word := random.Uint64()
		draw, index := float64(int32(word)), word>>32%layerCount
		layer := zigguratLayers[index]
		x := draw * float64(layer.width)
		if math.Abs(draw) < float64(layer.innerLimit) {
			return x
		}
		if index == 0 {
			return math.Copysign(drawNormalTail(random), draw)
		}
		height := layer.density + float32(float32(random.Float64())*(zigguratLayers[index-1].density-layer.density))
		if height < float32(computeExponential(-0.5*x*x)) {
			return x
		}
	}
}

func drawNormalTail(random *rand.Rand) float64 {
	for {
		x := float64(-math.Log(random.Float64()) * (1 / tailStart))
		if y := -math.Log(random.Float64()); y+y >= x*x {
			return tailStart + x
		}
	}
}
