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
	}
	return largest
}

// scoreDetachedBins returns the largest ratio of a bin's count to that of the gap on its median side.
func scoreDetachedBins(histogram []float32, rowCount int) float64 {
	medianBin := 0
	for total := histogram[0]; 2*int(total) < rowCount; total += histogram[medianBin] {
		medianBin++
	}
	score := 0.0
	for bin, count := range histogram {
		var gap []float32
		switch {
		case bin > medianBin+gapBinCount:
			gap = histogram[bin-gapBinCount : bin]
		case bin < medianBin-gapBinCount:
			gap = histogram[bin+1:][:gapBinCount]
		default:
			continue
		}
		gapCount := float32(1)
		for _, count := range gap {
			gapCount += count
		}
		score = max(score, float64(count)/float64(gapCount))
	}
	return score
}
