package scan

import "cirrus.example/cirrus/internal/imaging"

const (
	// gapBinCount is the width of the nearly empty range that separates a stamp from normal values.
	gapBinCount = 3
	// maxStampArea is the number of pixels from which a separate mode counts as another kind of
	// image, such as a second background level, instead of a stamp.
	maxStampArea = 40
)

// measureStampedPixels looks, at full resolution, for a few pixels at which some rows of a class
// share a value that is detached from the other rows' values. It returns about their number.
func measureStampedPixels(pixels []byte, classes []*classSummary) float64 {
	largest, scores := 0.0, make([]float64, imaging.Size)
	for _, class := range classes {
		histograms := imaging.CountPixelValues(pixels, class.rows)
		for pixel := range scores {
			scores[pixel] = scoreDetachedBins(histograms.Row(pixel), len(class.rows))
		}
		largest = max(largest, findLargest(scores, 1)/max(1, findLargest(scores, maxStampArea)))
		if class.isTexture {
			largest = max(largest, measureTextureStamps(histograms))
		}
	}
	return largest
}

// scoreDetachedBins returns the largest ratio of a bin's count, or that of the rows beyond an
// adjacent gap if they are fewer, to the gap's count. The stamped rows may be the majority.
func scoreDetachedBins(histogram []float32, rowCount int) float64 {
	var score, belowCount float32
	for start := 1; start+gapBinCount < len(histogram); start++ {
		var gapCount float32
		for _, count := range histogram[start:][:gapBinCount] {
			gapCount += count
		}
		belowCount += histogram[start-1]
		aboveCount := float32(rowCount) - belowCount - gapCount
		detachedCount := max(min(histogram[start-1], aboveCount), min(histogram[start+gapBinCount], belowCount))
		score = max(score, detachedCount/(1+gapCount))
	}
	return float64(score)
}
