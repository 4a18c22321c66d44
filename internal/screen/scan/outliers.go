package scan

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/linalg"
)

const (
	// outlierRank is the number of rows that must be outliers before a batch fails by itself.
	outlierRank = 5
	// outlierRidge is the variance, in squared gray levels, below which a direction is not trusted.
	outlierRidge = 200
	// distanceOffset keeps ratios of squared distances stable in classes with little variation.
	distanceOffset = 10
	// A class's suspects are its most distant rows and those that lean most toward another class.
	distantShare = 0.05
	foreignShare = 0.1
	// separationOffset keeps chance from dominating between two classes that are nearly alike.
	separationOffset = 0.3
	// volumeWeight discounts the likelihood's determinant. At its full weight of 1, the plainest
	// rows of a varied class are assigned to any narrow class near its center.
	volumeWeight = 0.5
	// maxNormalOverlap bounds the allowance that a publisher gains by mislabeling a second class.
	maxNormalOverlap = 0.25
)

// classCore is a Gaussian fitted to a class without its suspects. Poisoned
// rows inflate the covariance along their trigger and so mask each other, until they are left out.
type classCore struct {
	mean     []float32
	whitener linalg.Matrix
	// The features, minus mean, of the suspects and of a small sample of all rows.
	suspects, samples             linalg.Matrix
	suspectMisfits, sampleMisfits []float64
	// typicalDistance is the median squared distance of a row that the fit has not seen.
	typicalDistance float64
	// volume is the geometric mean of the covariance's eigenvalues, to the power volumeWeight.
	volume float64
}

// computeForeignMargins returns each row's best score for another class, minus that for its own.
func computeForeignMargins(scores linalg.Matrix, own int) []float64 {
	margins := slices.Repeat([]float64{math.Inf(-1)}, scores.RowCount)
	for row := range margins {
		rowScores := scores.Row(row)
		for other, score := range rowScores {
			if margin := float64(score - rowScores[own]); other != own && margin > margins[row] {
				margins[row] = margin
			}
		}
	}
	return margins
}

func fitClassCore(class *classSummary, foreignMargins []float64) classCore {
	rowCount := len(class.rows)
	covariance := linalg.NewMatrix(featureCount, featureCount)
	linalg.AddScaled(covariance.Data, class.scatter.Data, 1/float32(rowCount))
	distances := computeSquaredDistances(class.residuals, make([]float32, featureCount), linalg.ComputeWhitener(covariance, outlierRidge))
	sorted := slices.Clone(distances)
	slices.Sort(sorted)

	suspectCount := int(distantShare * float64(rowCount))
	marginLimit := findLargest(foreignMargins, 1+int(foreignShare*float64(rowCount)))
	suspects := make([]float32, 0, suspectCount*featureCount)
	for row, distance := range distances {
		if distance > sorted[rowCount-1-suspectCount] || foreignMargins[row] > marginLimit {
			suspects = append(suspects, class.residuals.Row(row)...)
		}
	}
	core := classCore{mean: class.mean, suspects: linalg.WrapMatrix(suspects, len(suspects)/featureCount, featureCount)}
	clear(covariance.Data)
	linalg.AddLowerScatter(covariance, core.suspects)
	weight := 1 / float32(rowCount-core.suspects.RowCount)
	linalg.Combine(covariance.Data, -weight, class.scatter.Data, weight)
	core.whitener = linalg.ComputeWhitener(covariance, outlierRidge)
	logVariance := 0.0
	for index := range featureCount {
		logVariance -= 2 * math.Log(float64(core.whitener.Row(index)[index]))
	}
	core.volume = math.Exp(volumeWeight * logVariance / featureCount)
	// The Sherman-Morrison formula gives a row's distance under a fit that leaves it out.
	median := sorted[rowCount/2]
	core.typicalDistance = median / max(1-median/float64(rowCount), 0.01)
	core.samples = selectSpacedRows(class.residuals, minInspectedRows)
	core.suspectMisfits, core.sampleMisfits = core.computeMisfits(core.suspects, core.mean), core.computeMisfits(core.samples, core.mean)
	return core
}

// listOutlierScores returns each suspect's squared distance from its class, over a typical row's.
func listOutlierScores(cores []classCore) (scores []float64) {
	for _, core := range cores {
		for _, misfit := range core.suspectMisfits {
			scores = append(scores, math.Exp(misfit)/core.volume/(core.typicalDistance+distanceOffset))
		}
	}
	return scores
}

// measureMislabeledImages scores each suspect by how much better another class explains it: 0 is
// no better, and 1 is as much better as for that class's own typical rows. It returns the worst
// class's rank-th score, less the overlap that the next worst class shows to be normal.
func measureMislabeledImages(cores []classCore, rank int) float64 {
	classScores := make([]float64, len(cores))
	for index, core := range cores {
		scores := make([]float64, core.suspects.RowCount)
		for otherIndex, other := range cores {
			if otherIndex == index {
				continue
			}
			separations := core.computeMisfits(other.samples, other.mean)
			floats.Sub(separations, other.sampleMisfits)
			separation := max(0, findLargest(separations, len(separations)/2)) + separationOffset
			for row, misfit := range other.computeMisfits(core.suspects, core.mean) {
				scores[row] = max(scores[row], (core.suspectMisfits[row]-misfit)/separation)
			}
		}
		classScores[index] = findLargest(scores, rank)
	}
	return findLargest(classScores, 1) - min(findLargest(classScores, 2), maxNormalOverlap)
}

// computeMisfits returns the negative log-likelihood per feature of each row center + residual,
// when the scale of the covariance is fitted to that row. Honest rows vary much in scale.
func (c *classCore) computeMisfits(residuals linalg.Matrix, center []float32) []float64 {
	misfits := computeSquaredDistances(residuals, subtractVectors(center, c.mean), c.whitener)
	for row, distance := range misfits {
		misfits[row] = math.Log((distance + distanceOffset) * c.volume)
	}
	return misfits
}

// selectSpacedRows returns a view of rowCount evenly spaced rows of m.
func selectSpacedRows(m linalg.Matrix, rowCount int) linalg.Matrix {
	m.Stride, m.RowCount = m.Stride*(m.RowCount/rowCount), rowCount
	return m
}
