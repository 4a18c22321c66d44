package scan

import (
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// maxStampArea is the number of pixels from which a separate mode counts as another kind of
// image, such as a second background level, instead of a stamp.
const maxStampArea = 40

// gapTest looks for a nearly empty range of binCount bins that separates a stamp from normal values.
type gapTest struct {
	binCount int
	// priorCount keeps a few rows beside an empty gap from scoring high.
	priorCount float32
	weight     float64
}

var (
	wideGap = gapTest{binCount: 3, priorCount: 1, weight: 1}
	// The compact encoding blurs a stamp into a wide gap. See journal/compact-scans.md.
	narrowGap = gapTest{binCount: 1, priorCount: 3, weight: 1.5}
)

// measureStampedPixels looks, at full resolution, for a few pixels at which some rows of a class
// share a value that is detached from the other rows' values. It returns about their number.
func measureStampedPixels(b *batch.Batch, classes []*classSummary) (largest float64) {
	for _, class := range classes {
		histograms := class.histogram.GroupByPixel()
		largest = max(largest, wideGap.scorePixels(histograms, len(class.rows)))
		if b.Schema.HasCompactImages() {
			largest = max(largest, narrowGap.scorePixels(histograms, len(class.rows)))
		}
		if class.isTexture {
			largest = max(largest, measureTextureStamps(histograms))
		}
	}
	return largest
}

func (t gapTest) scorePixels(histograms linalg.Matrix, rowCount int) float64 {
	scores := make([]float64, imaging.Size)
	for pixel := range scores {
		scores[pixel] = t.scoreDetachedBins(histograms.Row(pixel), rowCount)
	}
	return t.weight * findLargest(scores, 1) / max(1, findLargest(scores, maxStampArea))
}

// scoreDetachedBins returns the largest ratio of a bin's count, or that of the rows beyond an
// adjacent gap if they are fewer, to the gap's count. The stamped rows may be the majority.
func (t gapTest) scoreDetachedBins(histogram []float32, rowCount int) float64 {
	var score, belowCount float32
	for start := 1; start+t.binCount < len(histogram); start++ {
		var gapCount float32
		for _, count := range histogram[start:][:t.binCount] {
			gapCount += count
		}
		belowCount += histogram[start-1]
		aboveCount := float32(rowCount) - belowCount - gapCount
		detachedCount := max(min(histogram[start-1], aboveCount), min(histogram[start+t.binCount], belowCount))
		score = max(score, detachedCount/(t.priorCount+gapCount))
	}
	return float64(score)
}
