package scan

import (
	"math"
	"math/rand/v2"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/imaging"
	"cirrus.example/cirrus/internal/linalg"
)

const (
	// An appearance is stored as a byte level while it is warped: level = levelScale·appearance.
	levelCount = 256
	levelScale = 160
	// The tone histogram has one bin for black pixels, and then bins of toneBinWidth.
	toneBinCount = 14
	toneBinWidth = 0.08
	// toneSampleChunks of synthetic images estimate the tones that the model gives by itself.
	toneSampleChunks = 12
)

var ( //tune
	toneShare      = 0.03
	toneStrength   = 1.0
	maskStrength   = 0.0
	adaptiveJitter = 0.0
)

// releaseToneHistogram releases the share of the class's contrast-normalized pixels in each bin.
func (f *classFit) releaseToneHistogram() []float64 {
	source := f.getResiduals(toneBinCount)
	source.Encode = func(histograms linalg.Matrix, _ int, rows []uint32) {
		clear(histograms.Data)
		for index, row := range rows {
			var counts [256]int32
			for _, value := range imaging.GetImage(f.images.pixels, int(row)) {
				counts[value]++
			}
			histogram, binsPerValue := histograms.Row(index), f.images.getAppearanceScale(row)/toneBinWidth
			histogram[0] = float32(counts[0])
			for value := 1; value < len(counts); value++ {
				histogram[min(1+int(float32(value)*binsPerValue), toneBinCount-1)] += float32(counts[value])
			}
		}
	}
	sums, sigma := source.ReleaseSums(f.accountant, "tone histogram", toneShare, imaging.Size)
	shares := make([]float64, toneBinCount)
	// Bins outside the significant range are dropped, or their noise would speckle every image.
	first, last := toneBinCount, 0
	for bin, sum := range sums.Row(0) {
		if float64(sum) > 2.5*sigma {
			first, last = min(first, bin), bin
		}
	}
	for bin := first; bin <= last; bin++ {
		shares[bin] = max(float64(sums.Data[bin]), sigma/2)
	}
	if floats.Sum(shares) < 30*sigma {
		return nil
	}
	floats.Scale(1/floats.Sum(shares), shares)
	return shares
}

// fitToneCurve returns the increasing map from levels to appearances under which samples of
// components have the released histogram. It restores the black backgrounds and sharp edges that a
// Gaussian blurs. If shares is nil, the map changes nothing.
func fitToneCurve(components []component, shares []float64) []float32 {
	curve := make([]float32, levelCount)
	for level := range curve {
		curve[level] = float32(level) / levelScale
	}
	if shares == nil || len(components) == 0 {
		return curve
	}
	bin, shareBelowBin, shareBelowLevel := 0, 0.0, 0.0
	for level, share := range sampleLevelShares(components) {
		quantile := shareBelowLevel + share/2
		shareBelowLevel += share
		for ; shareBelowBin+shares[bin] <= min(quantile, 1-1e-6); bin++ {
			shareBelowBin += shares[bin]
		}
		tone := max(0, toneBinWidth*(float64(bin-1)+(quantile-shareBelowBin)/shares[bin]))
		w := toneStrength + (1-toneStrength)*max(0, 1-tone/0.3)
		if toneStrength < 0 {
			w = 0
		}
		curve[level] += float32(w) * (float32(tone) - curve[level])
	}
	return curve
}

func sampleLevelShares(components []component) []float64 {
	totalWeight := 0.0
	for _, c := range components {
		totalWeight += c.Weight
	}
	// The samples depend only on released values, so a constant seed reveals nothing.
	shares, renderer := make([]float64, levelCount), newRenderer(rand.New(rand.NewPCG(1, 1)))
	for _, c := range components {
		chunkCount := math.Ceil(toneSampleChunks * c.Weight / totalWeight)
		for range int(chunkCount) {
			renderer.drawChunk(&c, renderChunkSize)
			for index := range renderChunkSize {
				for _, level := range renderer.renderLevels(&c, index) {
					shares[level] += c.Weight / chunkCount
				}
			}
		}
	}
	floats.Scale(1/floats.Sum(shares), shares)
	return shares
}

func maskLoadings(c *component) {
	energy := 0.0
	c.Spectrum = append([]float32{}, c.Spectrum...)
	l := linalg.WrapMatrix(c.Loadings, len(c.Loadings)/featureCount, featureCount)
	rms := math.Sqrt(float64(linalg.Dot(c.Amplitudes, c.Amplitudes)) / 784)
	for r := range l.RowCount {
		energy += float64(linalg.Dot(l.Row(r)[:32], l.Row(r)))
		for p, a := range c.Amplitudes {
			if maskStrength > 0 {
				l.Row(r)[poseSize+p] *= min(1, a/float32(rms*maskStrength))
			}
		}
	}
	for p := range 32 {
		c.Spectrum[p] = float32(math.Hypot(poseJitter*float64(c.Spectrum[p]), (warpJitter+adaptiveJitter*math.Sqrt(energy))/imaging.ComputeWarpFrequency(p)))
	}
}
