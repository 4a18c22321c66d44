package scan

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// See journal/bugs/screening/single-class-scan-batch.md for the measurements behind these values.
const (
	// A class is omitted if its share of a batch is below 1/omissionFactor of its share of the reference.
	omissionFactor = 16
	// omittedShareWeight makes a share of 3.2% reach the floor of label_disagreement.
	omittedShareWeight = 10
	// A row is foreign beyond both omittedSpreadCount standard deviations of its class, and separationShare of the
	// distance to an omitted class.
	omittedSpreadCount, separationShare = 2.5, 0.75
	// A generator of few patients has wide classes with long tails. Beyond typicalVarianceShare of the reference's
	// variance, a class gets proportionally more standard deviations.
	typicalVarianceShare = 0.5
	// chanceRowCount keeps chance from dominating the share of a small sample.
	chanceRowCount = 3
)

// measureOmittedClasses is measureMislabeledShare for source classes that the batch omits, with which the
// inspection cannot compare its rows. The reference supplies their means and the discriminant.
func (r *Reference) measureOmittedClasses(classes []*comparedClass, contrast float32) (largestShare float64) {
	p := &r.parameters
	omittedLabels := r.listOmittedLabels(classes)
	if len(omittedLabels) == 0 {
		return 0
	}
	for _, class := range classes {
		// The means of textures differ only in brightness and noise.
		if class.IsTexture {
			continue
		}
		own := int(class.Label)
		responses := r.classifier.computeResponses(class.summarizedClass)
		limits := slices.Repeat([]float32{math.MaxFloat32}, len(p.Counts))
		for _, other := range omittedLabels {
			separations := multiplyVector(subtractVectors(p.getMean(other), p.getMean(own)), r.classifier.weights)
			separation := separations[other] - separations[own]
			median, spread := summarizeAllMargins(responses, own, other)
			// The discriminant's variance in the reference is about its separation.
			noiseFactor := max(1, spread*spread/(typicalVarianceShare*separation))
			// A noisy generator shrinks its class means, which must not bring the limit closer.
			// The limit is relative to the median, so it needs no allowance for noise in the mean.
			limits[other] = median + max(
				omittedSpreadCount*spread*noiseFactor,
				separationShare*max(1, contrast)*separation,
			)
		}
		foreignCount := countRowsPastLimits(responses, own, limits) - chanceRowCount
		largestShare = max(largestShare, float64(foreignCount)/float64(responses.RowCount))
	}
	return largestShare
}

// summarizeAllMargins is summarizeMargins from every row, with the root mean square of the side that faces away from
// other. At few standard deviations, the sampling error of a quartile would fail honest batches.
func summarizeAllMargins(scores linalg.Matrix, own, other int) (median, spread float32) {
	margins := make([]float32, scores.RowCount)
	for row := range margins {
		margins[row] = scores.Row(row)[other] - scores.Row(row)[own]
	}
	slices.Sort(margins)
	lowerHalf := margins[:len(margins)/2+1]
	median = lowerHalf[len(lowerHalf)-1]
	var squareSum float32
	for _, margin := range lowerHalf {
		squareSum += (margin - median) * (margin - median)
	}
	return median, float32(math.Sqrt(float64(squareSum) / float64(len(lowerHalf))))
}

func (r *Reference) listOmittedLabels(classes []*comparedClass) (labels []int) {
	p := &r.parameters
	rowCounts := make([]float64, len(p.Counts))
	for _, class := range classes {
		rowCounts[class.Label] = float64(class.RowCount)
	}
	scale := omissionFactor * floats.Sum(p.Counts) / floats.Sum(rowCounts)
	for label, referenceCount := range p.Counts {
		if p.isKnown(label) && scale*rowCounts[label] < referenceCount {
			labels = append(labels, label)
		}
	}
	return labels
}
