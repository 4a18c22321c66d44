package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// A texture class has no typical layout: its mean image is flat. The means of two such classes
// differ only in brightness and noise, so the direction between them is no evidence about a label.
// See journal/scan-screen-textures.md.
const (
	// A class is a texture if its mean image deviates from flat by less than layoutNoise gray levels
	// plus maxLayoutRatio times the deviation of its rows from that mean, brightness aside.
	layoutNoise    = 1.5
	maxLayoutRatio = 0.3
	// textureOverlap is subtracted from a mislabel score between two textures. A generator varies the
	// amplitude of a texture, so honest rows of one can be as typical of the other as that one's own.
	textureOverlap = 1
	// A texture's brightness may differ between hospitals by textureBrightnessRange gray levels before
	// it counts toward label_disagreement. Textures of one brightness are otherwise classified by that.
	textureBrightnessRange = 16
)

// hasFlatMean requires the class's mean and scatter. Feature 0 is the brightness.
func (c *classSummary) hasFlatMean() bool {
	scatterSum := 0.0
	for feature := 1; feature < featureCount; feature++ {
		scatterSum += float64(c.scatter.Row(feature)[feature])
	}
	layout := math.Sqrt(computeSquaredNorm(c.mean[1:]) / imaging.Size)
	spread := math.Sqrt(scatterSum / float64(len(c.rows)) / imaging.Size)
	return layout < layoutNoise+maxLayoutRatio*spread
}

// getLayoutShift returns shift without the brightness of a texture, which follows the share of the
// class's dark and bright images at each hospital.
func (c *comparedClass) getLayoutShift() []float32 {
	if !c.IsTexture {
		return c.shift
	}
	return append([]float32{0}, c.shift[1:]...)
}

// getUnexplainedShift returns shift, less the brightness by which an honest texture may differ.
func (c *comparedClass) getUnexplainedShift() []float32 {
	shift := c.getLayoutShift()
	if c.IsTexture {
		const limit = textureBrightnessRange * imaging.Side
		shift[0] = c.shift[0] - min(max(c.shift[0], -limit), limit)
	}
	return shift
}

// measureTextureStamps returns the largest ratio of a histogram bin's count at one pixel to its count
// at the maxStampArea-th pixel. Every pixel of a texture has the same distribution, so a stamp
// needs no gap to stand out. histograms has one row for each pixel.
func measureTextureStamps(histograms linalg.Matrix) (largest float64) {
	// The noise in a generator's means gives a few honest rows an extreme value at one pixel.
	const priorCount = 5
	counts := make([]float64, imaging.Size)
	for bin := range histograms.ColumnCount {
		for pixel := range counts {
			counts[pixel] = float64(histograms.Row(pixel)[bin])
		}
		slices.Sort(counts)
		largest = max(largest, counts[imaging.Size-1]/(priorCount+counts[imaging.Size-maxStampArea]))
	}
	return largest
}
