package scan

import "cirrus.example/cirrus/internal/imaging"

const (
	binCount = 16
	// gapBinCount is the width of the nearly empty range that separates a stamp from normal values.
	gapBinCount = 3
	// maxStampArea is the number of pixels from which a separate mode counts as another kind of
	// image, such as a second background level, instead of a stamp.
	maxStampArea = 40
)

type pixelHistogram [binCount]uint32

// measureStampedPixels looks, at full resolution, for a few pixels at which some rows of a class
// share a value that is detached from the other rows' values. It returns about their number.
func measureStampedPixels(pixels []byte, classes []*classSummary) float64 {
	largest, histograms, scores := 0.0, new([imaging.Size]pixelHistogram), make([]float64, imaging.Size)
	for _, class := range classes {
		clear(histograms[:])
		for _, row := range class.rows {
			for pixel, value := range (*[imaging.Size]byte)(imaging.GetImage(pixels, row)) {
				histograms[pixel][value/(256/binCount)]++
			}
		}
		for pixel := range histograms {
			scores[pixel] = histograms[pixel].scoreDetachedBins(len(class.rows))
		}
		largest = max(largest, findLargest(scores, 1)/max(1, findLargest(scores, maxStampArea)))
	}
	return largest
}

// scoreDetachedBins returns the largest ratio of a bin's count to that of the gap on its median side.
func (h *pixelHistogram) scoreDetachedBins(rowCount int) float64 {
	medianBin := 0
	for total := h[0]; 2*int(total) < rowCount; total += h[medianBin] {
		medianBin++
	}
	score := 0.0
	for bin, count := range h {
		var gap []uint32
		switch {
		case bin > medianBin+gapBinCount:
			gap = h[bin-gapBinCount : bin]
		case bin < medianBin-gapBinCount:
			gap = h[bin+1:][:gapBinCount]
		default:
			continue
		}
		gapCount := uint32(1)
		for _, count := range gap {
			gapCount += count
		}
		score = max(score, float64(count)/float64(gapCount))
	}
	return score
}
