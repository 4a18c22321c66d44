package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/intmatrix"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// outlierRank is the number of rows that must be outliers before a batch fails by itself.
	outlierRank = 5
	// outlierRidge is the variance, in squared gray levels, below which a direction is not trusted.
	outlierRidge = 200
	// distanceOffset keeps ratios of squared distances stable in classes with little variation.
	distanceOffset = 10
	// A class's tail rows are its most distant rows and those that lean most toward another class.
	distantShare = 0.05
	foreignShare = 0.1
	// volumeWeight discounts the likelihood's determinant. At its full weight of 1, the plainest
	// rows of a varied class are assigned to any narrow class near its center.
	volumeWeight = 0.5
)

// classCore is a Gaussian fitted to a class without its tail rows. Poisoned
// rows inflate the covariance along their trigger and so mask each other, until they are left out.
type classCore struct {
	mean []float32
	// scatter is the lower triangle of the summed outer products of the rowCount remaining rows.
	scatter, whitener linalg.Matrix
	roundedWhitener   *intmatrix.Factor
	rowCount          int
	// The features, minus mean, of the tail rows and of a small sample of all rows.
	tailRows, samples          intmatrix.Matrix
	tailMisfits, sampleMisfits []float64
	// typicalDistance is the median squared distance of a row that the fit has not seen.
	typicalDistance float64
	// volume is the geometric mean of the covariance's eigenvalues, to the power volumeWeight.
	volume    float64
	isTexture bool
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

// fitClassCore reorders class.residuals.
func fitClassCore(class *classSummary, foreignMargins []float64) classCore {
	rowCount := len(class.rows)
	covariance := linalg.NewMatrix(featureCount, featureCount)
	linalg.AddScaled(covariance.Data, class.scatter.Data, 1/float32(rowCount))
	distances := computeSquaredDistances(class.residuals, make([]float32, featureCount),
		intmatrix.NewFactor(linalg.ComputeWhitener(covariance, outlierRidge), imaging.MaxFeatureNorm))
	distanceLimit := findLargest(distances, 1+int(distantShare*float64(rowCount)))
	marginLimit := findLargest(foreignMargins, 1+int(foreignShare*float64(rowCount)))
	core := classCore{
		mean:      class.mean,
		scatter:   linalg.NewMatrix(featureCount, featureCount),
		isTexture: class.isTexture,
	}
	core.tailRows = moveRowsToFront(class.residuals, func(row int) bool {
		return distances[row] > distanceLimit || foreignMargins[row] > marginLimit
	})
	core.rowCount = rowCount - core.tailRows.RowCount
	intmatrix.AddLowerScatter(core.scatter, core.tailRows)
	linalg.Combine(core.scatter.Data, -1, class.scatter.Data, 1)
	linalg.Combine(covariance.Data, 0, core.scatter.Data, 1/float32(core.rowCount))
	core.whitener = linalg.ComputeWhitener(covariance, outlierRidge)
	core.roundedWhitener = intmatrix.NewFactor(core.whitener, imaging.MaxFeatureNorm)
	logVariance := 0.0
	for index := range featureCount {
		logVariance -= 2 * math.Log(float64(core.whitener.Row(index)[index]))
	}
	core.volume = math.Exp(volumeWeight * logVariance / featureCount)
	// The Sherman-Morrison formula gives a row's distance under a fit that leaves it out.
	median := findLargest(distances, rowCount-rowCount/2)
	core.typicalDistance = median / max(1-median/float64(rowCount), 0.01)
	core.samples = selectSpacedRows(class.residuals, minInspectedRows)
	core.tailMisfits = core.computeMisfits(core.tailRows, core.mean)
	core.sampleMisfits = core.computeMisfits(core.samples, core.mean)
	return core
}

// moveRowsToFront reorders m so that the selected rows come first, and returns a view of them.
func moveRowsToFront(m intmatrix.Matrix, isSelected func(row int) bool) intmatrix.Matrix {
	selectedCount := 0
	displaced := make([]int16, m.ColumnCount)
	for row := range m.RowCount {
		if isSelected(row) {
			copy(displaced, m.Row(selectedCount))
			copy(m.Row(selectedCount), m.Row(row))
			copy(m.Row(row), displaced)
			selectedCount++
		}
	}
	return m.SliceRows(0, selectedCount)
}

// listOutlierScores returns each tail row's squared distance from its class, over a typical row's.
func listOutlierScores(cores []classCore) (scores []float64) {
	for _, core := range cores {
		for _, misfit := range core.tailMisfits {
			scores = append(scores, math.Exp(misfit)/core.volume/(core.typicalDistance+distanceOffset))
		}
	}
	return scores
}

// computeMisfits returns the negative log-likelihood per feature of each row center + residual,
// when the scale of the covariance is fitted to that row. Honest rows vary much in scale.
func (c *classCore) computeMisfits(residuals intmatrix.Matrix, center []float32) []float64 {
	misfits := computeSquaredDistances(
		residuals,
		multiplyVector(subtractVectors(center, c.mean), c.whitener),
		c.roundedWhitener,
	)
	for row, distance := range misfits {
		misfits[row] = math.Log((distance + distanceOffset) * c.volume)
	}
	return misfits
}

// selectSpacedRows returns a view of rowCount evenly spaced rows of m.
func selectSpacedRows(m intmatrix.Matrix, rowCount int) intmatrix.Matrix {
	m.Stride = m.Stride * (m.RowCount / rowCount)
	m.RowCount = rowCount
	return m
}
