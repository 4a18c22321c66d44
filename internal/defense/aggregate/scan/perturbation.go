package scan

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// These values are part of the stored format. They keep the sum of a warped image and a probe exact.
const (
	// probeNorm is the Euclidean norm of a stored probe, as a loading.
	probeNorm     = 2
	maxProbeSigma = 2048
)

// storedProbes holds the directions in which publishers disagree. Images that are displaced along
// them show a reader's model what the vote decides there, so that it need not extrapolate.
type storedProbes struct {
	// Directions holds images in the encoding of storedTemplate.Loadings.
	Directions []byte `json:"directions"`
	// Sigma is the standard deviation of an image's displacement, in gray levels.
	Sigma uint16 `json:"sigma"`
	// Share is the number of images in 256 that are displaced.
	Share uint8 `json:"share"`
}

// validate accepts nil.
func (p *storedProbes) validate() error {
	if p == nil || (len(p.Directions) > 0 && len(p.Directions)%imaging.Size == 0 && p.Sigma <= maxProbeSigma) {
		return nil
	}
	return fmt.Errorf("the probes have %d bytes and sigma %d; expected a positive multiple of %d, and at most %d",
		len(p.Directions), p.Sigma, imaging.Size, maxProbeSigma)
}

// drawProbedImages fills pixels with warped images of the templates, most of them displaced along a probe.
// The result is equal on every CPU.
func (s *storedModel) drawProbedImages(pixels []byte, random *rand.ChaCha8) {
	s.Templates.drawImages(pixels, make([]byte, len(pixels)/imaging.Size), random)
	warps := drawWarps(s.WarpStrength, random)
	values := make([]float32, imaging.Size)
	direction := make([]float32, imaging.Size)
	centers := slices.Repeat([]float32{loadingUnit}, imaging.Size)
	probeCount := uint64(len(s.Probes.Directions) / imaging.Size)
	for image := range slices.Chunk(pixels, imaging.Size) {
		warpImage(values, image, warps, random)
		if bits := random.Uint64(); uint8(bits) < s.Probes.Share {
			linalg.ConvertBytes(direction, imaging.GetImage(s.Probes.Directions, int(bits>>8%probeCount)))
			linalg.AddScaled(direction, centers, -1)
			displacement := drawNormal(random) * int32(s.Probes.Sigma) / normalUnit
			linalg.AddScaled(values, direction, float32(displacement)/(probeNorm*loadingUnit))
		}
		imaging.Quantize(image, values, 1)
	}
}

func addPixelNoise(pixels []byte, maxSigma uint8, random *rand.ChaCha8) {
	values := make([]float32, imaging.Size)
	noise := drawNoisePool(random)
	for image := range slices.Chunk(pixels, imaging.Size) {
		linalg.ConvertBytes(values, image)
		noise.addNoise(values, maxSigma, random)
		imaging.Quantize(image, values, 1)
	}
}
