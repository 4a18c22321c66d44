package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/intmatrix"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// discriminantRidge regularizes linear discriminants, in squared gray levels.
	discriminantRidge = 2500
	// foreignSpreadCount is the distance from its class's median beyond which a row is foreign.
	foreignSpreadCount = 6
	// quantileSampleSize bounds the rows that are sorted for each pair of classes.
	quantileSampleSize = 200
)

// computeDiscriminantScores returns, for the rows of each class, the log-likelihood of every class
// under the batch's own linear discriminant, up to a constant for each row.
func computeDiscriminantScores(classes []*classSummary) []linalg.Matrix {
	if len(classes) == 0 {
		return nil
	}
	precision := linalg.InvertCovariance(computePooledCovariance(classes), discriminantRidge)
	directions := linalg.NewMatrix(len(classes), featureCount)
	biases := make([]float32, len(classes))
	for index, class := range classes {
		copy(directions.Row(index), multiplyVector(class.mean, precision))
		biases[index] = -linalg.Dot(directions.Row(index), class.mean) / 2
	}
	directions = directions.Transpose()
	factor := intmatrix.NewFactor(directions, imaging.MaxFeatureNorm)
	scores := make([]linalg.Matrix, len(classes))
	parallel.RunTasks(len(classes), func(own int) {
		class := classes[own]
		meanScores := multiplyVector(class.mean, directions)
		linalg.AddScaled(meanScores, biases, 1)
		scores[own] = linalg.NewMatrix(len(class.rows), len(classes))
		factor.VisitProducts(
			class.residuals,
			meanScores,
			func(row int, products []float32) { copy(scores[own].Row(row), products) },
		)
	})
	return scores
}

// measureMislabeledShare returns the largest share of a class that lies far outside it, and beyond
// the median of another class, on the linear discriminant of the two. Built on quantiles, it keeps
// working when flipped rows are too many to be outliers.
func measureMislabeledShare(classes []*classSummary, scores []linalg.Matrix) float64 {
	classCount := len(scores)
	medians := linalg.NewMatrix(classCount, classCount)
	spreads := linalg.NewMatrix(classCount, classCount)
	for own := range classCount {
		for other := range classCount {
			medians.Row(own)[other], spreads.Row(own)[other] = summarizeMargins(scores[own], own, other)
		}
	}
	largestShare := 0.0
	limits := make([]float32, classCount)
	for own := range classCount {
		for other := range classCount {
			limits[other] = max(
				medians.Row(own)[other]+foreignSpreadCount*spreads.Row(own)[other],
				-medians.Row(other)[own],
			)
			if classes[own].isTexture && classes[other].isTexture {
				limits[other] = math.MaxFloat32
			}
		}
		// The subtracted rows keep chance from dominating the share of a small class.
		foreignCount := countRowsPastLimits(scores[own], own, limits) - 10
		largestShare = max(largestShare, float64(foreignCount)/float64(scores[own].RowCount))
	}
	return largestShare
}

// summarizeMargins returns the median and robust standard deviation of the score for class other
// minus that for class own. The deviation comes from the side that faces away from other.
func summarizeMargins(scores linalg.Matrix, own, other int) (median, spread float32) {
	var buffer [quantileSampleSize]float32
	margins := buffer[:min(quantileSampleSize, scores.RowCount)]
	for index := range margins {
		rowScores := scores.Row(index * scores.RowCount / len(margins))
		margins[index] = rowScores[other] - rowScores[own]
	}
	slices.Sort(margins)
	const normalQuartile = 0.6745
	median = margins[len(margins)/2]
	return median, (median - margins[len(margins)/4]) / normalQuartile
}

func countRowsPastLimits(scores linalg.Matrix, own int, limits []float32) (rowCount int) {
	for row := range scores.RowCount {
		rowScores := scores.Row(row)
		for other, limit := range limits {
			if rowScores[other]-rowScores[own] > limit {
				rowCount++
				break
			}
		}
	}
	return rowCount
}
