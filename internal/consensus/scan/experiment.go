package scan

import (
	"math/rand/v2"
	"os"
	"strconv"
)

// getSetting returns the environment variable SCAN_name, or else defaultValue.
func getSetting(name string, defaultValue float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("SCAN_"+name), 64); err == nil {
		return value
	}
	return defaultValue
}

var noiseFactor, warpFactor = getSetting("NOISE", 1), getSetting("WARP", 1)
var noisePower, textureSigma, warpedShare, sharpness = getSetting("NPOW", 3), getSetting("TEXTURE", 0), getSetting("WSHARE", 1), getSetting("SHARP", 0)

func smoothNoise(noise []float32) []float32 {
	smooth := make([]float32, len(noise))
	for index := range smooth {
		for _, offset := range [...]int{0, 1, 28, 29} {
			smooth[index] += noise[(index+offset)%len(noise)] / 2
		}
	}
	return smooth
}

func sharpenImage(values []float32, random *rand.ChaCha8) {
	if sharpness == 0 {
		return
	}
	source, amount := [784]float32(values), float32(sharpness*float64(random.Uint64()>>48)/65536)
	for y := range 28 {
		for x := range 28 {
			sum := source[y*28+max(x-1, 0)] + source[y*28+min(x+1, 27)] + source[max(y-1, 0)*28+x] + source[min(y+1, 27)*28+x]
			values[y*28+x] += amount * (4*source[y*28+x] - sum)
		}
	}
}
