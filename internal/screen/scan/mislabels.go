package scan

import (
	"slices"

	"gonum.org/v1/gonum/floats"
)

const (
	// separationOffset keeps chance from dominating between two classes that are nearly alike.
	separationOffset = 0.3
	// maxNormalOverlap bounds the allowance that a publisher gains by mislabeling a second class.
	maxNormalOverlap = 0.25
)

// The settings of measureMislabeledTail. See journal/scan-screen.md.
const (
	// A class's tail is its tailRowCount highest scores, measured from the row at baselineRank. With
	// a quantile instead of a rank, the largest class of an imbalanced batch has the longest tail.
	tailRowCount = 16
	baselineRank = 100
	// maxBaselineShare is below foreignShare, so that a small class's baseline is among its suspects.
	maxBaselineShare = 1.0 / 12
	// tailSeparationOffset has the role of separationOffset.
	tailSeparationOffset = 1
	// A trigger moves a row away from every class, which shrinks its log ratios. In compensation,
	// its log outlier score in excess of typicalLogOutlierScore is added with outlierWeight.
	outlierWeight          = 0.06
	typicalLogOutlierScore = 1.5
	// minTailLength bounds the denominator when every other class is small or well separated.
	minTailLength = 0.125
	// fullWeightScore is the result of measureMislabeledImages from which a tail counts in full.
	fullWeightScore = 0.15
)

// classComparison compares the suspects of one class with one other class.
type classComparison struct {
	// logRatios holds each suspect's misfit under its own class, minus that under the other.
	logRatios []float64
	// separation is the median log ratio of the other class's own rows, and at least 0.
	separation float64
}

// compareClasses returns, for each class, its comparisons with all other classes.
func compareClasses(cores []classCore) [][]classComparison {
	comparisons := make([][]classComparison, len(cores))
	for index, core := range cores {
		for otherIndex, other := range cores {
			if otherIndex == index {
				continue
			}
			separations := core.computeMisfits(other.samples, other.mean)
			floats.Sub(separations, other.sampleMisfits)
			otherMisfits := other.computeMisfits(core.suspects, core.mean)
			comparisons[index] = append(comparisons[index], classComparison{
				logRatios:  floats.SubTo(otherMisfits, core.suspectMisfits, otherMisfits),
				separation: max(0, findLargest(separations, len(separations)/2)),
			})
		}
	}
	return comparisons
}

// measureMislabeledImages scores each suspect by how much better another class explains it: 0 is
// no better, and 1 is as much better as for that class's own typical rows. It returns the worst
// class's rank-th score, less the overlap that the next worst class shows to be normal.
func measureMislabeledImages(cores []classCore, comparisons [][]classComparison, rank int) float64 {
	classScores := make([]float64, len(cores))
	for index, core := range cores {
		scores := make([]float64, core.suspects.RowCount)
		for _, comparison := range comparisons[index] {
			for row, logRatio := range comparison.logRatios {
				scores[row] = max(scores[row], logRatio/(comparison.separation+separationOffset))
			}
		}
		classScores[index] = findLargest(scores, rank)
	}
	return findLargest(classScores, 1) - min(findLargest(classScores, 2), maxNormalOverlap)
}

// measureMislabeledTail returns the ratio of the longest class tail to the second longest. The ratio
// has one scale on all datasets, so it is more sensitive than measureMislabeledImages. Unlike that
// statistic, it is canceled by equal poison in a second class.
func measureMislabeledTail(cores []classCore, comparisons [][]classComparison, rankScale int) float64 {
	lengths := make([]float64, len(cores))
	for index := range cores {
		lengths[index] = cores[index].computeTailLength(comparisons[index], rankScale)
	}
	return findLargest(lengths, 1) / max(findLargest(lengths, 2), minTailLength)
}

// discountTailRatio reduces tailRatio when mislabeledScore shows that the tail's rows still fit their
// own class about best. Between well-separated classes, an honest tail can be long without crossing.
func discountTailRatio(tailRatio, mislabeledScore float64) float64 {
	return tailRatio * min(1, mislabeledScore/fullWeightScore)
}

// computeTailLength returns how far the class's tail extends past its baseline toward other classes,
// as a mean fraction of the distance to their typical rows.
func (c *classCore) computeTailLength(comparisons []classComparison, rankScale int) float64 {
	rank := 1 + min(rankScale*baselineRank, int(maxBaselineShare*float64(c.rowCount)))
	scores := make([]float64, c.suspects.RowCount)
	for _, comparison := range comparisons {
		// The upper bound of 0 keeps numerous mislabeled rows from becoming their own baseline.
		baseline := min(findLargest(comparison.logRatios, rank), 0)
		distance := comparison.separation + tailSeparationOffset - baseline
		for row, logRatio := range comparison.logRatios {
			outlierExcess := c.suspectMisfits[row] - c.typicalMisfit - typicalLogOutlierScore
			scores[row] = max(scores[row], (logRatio-baseline)/distance+outlierWeight*outlierExcess)
		}
	}
	slices.Sort(scores)
	rowCount := rankScale * tailRowCount
	return floats.Sum(scores[max(len(scores)-rowCount, 0):]) / float64(rowCount)
}
