package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// See journal/heavily-mislabeled-scan-class.md for the measurements behind these values.
const (
	// groupShareWeight makes a share of 6.4% reach the floor of label_disagreement.
	groupShareWeight = 5
	// A foreign row lies beyond its class's lower quartile by both groupSpreadCount standard deviations, and
	// groupSeparationShare of the reference's distance to the source class.
	groupSpreadCount, groupSeparationShare = 2.75, 0.8
	// Classes that overlap in real patients may have overlapErrorShare of the reference's error rate as foreign rows.
	overlapErrorShare = 1.0 / 3
	// A wide honest class also has rows between gapStart and gapEnd of the way to the source class.
	gapStart, gapEnd = 0.5, 0.6
)

// measureMislabeledGroups is measureMislabeledShare on the reference's discriminant. The batch's own discriminant
// learns a trigger that many rows share, and then finds those rows typical of their label.
func (r *Reference) measureMislabeledGroups(classes []*comparedClass) (largestShare float64) {
	p := &r.parameters
	classes = slices.DeleteFunc(slices.Clone(classes), func(class *comparedClass) bool {
		return class.IsTexture || class.SampleCount < minInspectedRows
	})
	scores := make([]linalg.Matrix, len(classes))
	referenceScores := make([][]float32, len(classes))
	for index, class := range classes {
		scores[index] = r.classifier.computeResponses(class.summarizedClass)
		meanScores := r.classifier.computeScores(class.mean)
		for row := range scores[index].RowCount {
			linalg.AddScaled(scores[index].Row(row), meanScores, 1)
		}
		referenceScores[index] = r.classifier.computeScores(class.referenceMean)
	}
	for index, class := range classes {
		own := int(class.Label)
		allowance := overlapErrorShare * max(p.ErrorCounts[own], 0) / p.Counts[own]
		for sourceIndex, sourceClass := range classes {
			if sourceIndex == index {
				continue
			}
			source := int(sourceClass.Label)
			ownScores, sourceScores := referenceScores[index], referenceScores[sourceIndex]
			separation := sourceScores[source] - sourceScores[own] - (ownScores[source] - ownScores[own])
			share := boundForeignShare(
				sortMargins(scores[index], own, source), sortMargins(scores[sourceIndex], own, source), separation)
			largestShare = max(largestShare, share-allowance)
		}
	}
	return largestShare
}

// sortMargins returns each row's score for class source minus that for class own, in increasing order.
func sortMargins(scores linalg.Matrix, own, source int) []float32 {
	margins := make([]float32, scores.RowCount)
	for row := range margins {
		margins[row] = scores.Row(row)[source] - scores.Row(row)[own]
	}
	slices.Sort(margins)
	return margins
}

// boundForeignShare returns a lower bound on the share of margins that lie among sourceMargins, apart from the
// rest of their class. It locates the class by its lowest quarter, so most of its rows may be foreign.
func boundForeignShare(margins, sourceMargins []float32, separation float32) float64 {
	// normalTailRange is the distance from the 5th to the 25th percentile, in standard deviations.
	const normalTailRange = 0.97
	quartile := margins[len(margins)/4]
	upperHalf := sourceMargins[len(sourceMargins)/2:]
	sourceMedian := upperHalf[0]
	var squareSum float32
	for _, margin := range upperHalf {
		squareSum += (margin - sourceMedian) * (margin - sourceMedian)
	}
	spread := max((quartile-margins[len(margins)/20])/normalTailRange,
		float32(math.Sqrt(float64(squareSum)/float64(len(upperHalf)))))
	limit := max(quartile+max(groupSpreadCount*spread, groupSeparationShare*separation),
		sourceMargins[len(sourceMargins)/4])

	sampleCount := float64(len(margins))
	computeShareAbove := func(margin float32) float64 {
		index, _ := slices.BinarySearch(margins, math.Nextafter32(margin, math.MaxFloat32))
		return 1 - float64(index)/sampleCount
	}
	distance := max(limit, sourceMedian) - quartile
	gapShare := computeShareAbove(quartile+gapStart*distance) - computeShareAbove(quartile+gapEnd*distance)
	share := computeShareAbove(limit)
	return share - math.Sqrt(share*(1-share)/sampleCount) - 1/sampleCount - gapShare
}
