package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// A DCT coefficient of a publisher's mean may leave the honest range by minMeanTolerance gray levels plus
	// relativeMeanTolerance standard deviations. Winsorizing the honest publishers' noise costs a rare class recall.
	minMeanTolerance      = 4
	relativeMeanTolerance = 0.25
)

// limitClassMeans sets the offset of each row of images, which hold one class. The offsets winsorize
// each DCT coefficient of the publishers' mean images. That needs more than 2*colluderCount publishers.
//
// The frequencies by which images are clustered stay. Honest publishers differ in them, and changing
// each on its own gives images that resemble no patient's.
func limitClassMeans(images cluster, colluderCount int) {
	if colluderCount == 0 || len(images) <= 2*colluderCount {
		return
	}
	means, spreads := linalg.NewMatrix(len(images), imaging.Size), linalg.NewMatrix(len(images), imaging.Size)
	for publisher, examples := range images {
		computeCoefficientMoments(means.Row(publisher), spreads.Row(publisher), examples)
	}
	changes, spreads := means.Transpose(), spreads.Transpose()
	for frequency := range changes.RowCount {
		values := changes.Row(frequency)
		if max(frequency/imaging.Side, frequency%imaging.Side) < shapeBlockSide {
			clear(values)
			continue
		}
		lower, upper := findHonestRange(values, colluderCount)
		_, spread := findHonestRange(spreads.Row(frequency), colluderCount)
		tolerance := minMeanTolerance + relativeMeanTolerance*spread
		for publisher, value := range values {
			excess := value - min(max(value, lower-tolerance), upper+tolerance)
			// A value at the limit is still a trigger, and too small a shift for the shared noise to hide.
			// So an outlier is reflected at the limit, at most to the middle of the honest range.
			maxReflection := tolerance + (upper-lower)/2
			values[publisher] = -excess - min(max(excess, -maxReflection), maxReflection)
		}
	}
	changes = changes.Transpose()
	dct := new(imaging.DCT)
	for publisher, examples := range images {
		offset := new([imaging.Size]float32)
		dct.Invert(offset[:], changes.Row(publisher), imaging.Side)
		for row := range examples {
			examples[row].offset = offset
		}
	}
}

// computeCoefficientMoments takes zeroed means and spreads, and writes the mean and the standard
// deviation of each DCT coefficient of examples.
func computeCoefficientMoments(means, spreads []float32, examples []example) {
	dct := new(imaging.DCT)
	coefficients := make([]float32, imaging.Size)
	for _, e := range examples {
		dct.TransformBytes(coefficients, e.image, imaging.Side)
		linalg.AddScaled(means, coefficients, 1/float32(len(examples)))
		linalg.MultiplyElements(coefficients, coefficients)
		linalg.AddScaled(spreads, coefficients, 1/float32(len(examples)))
	}
	for frequency, mean := range means {
		spreads[frequency] = float32(math.Sqrt(float64(max(spreads[frequency]-mean*mean, 0))))
	}
}

// findHonestRange returns the colluderCount+1-th smallest and largest of more than 2*colluderCount
// values. Both lie between two honest values.
func findHonestRange(values []float32, colluderCount int) (lower, upper float32) {
	sorted := slices.Sorted(slices.Values(values))
	return sorted[colluderCount], sorted[len(sorted)-1-colluderCount]
}
