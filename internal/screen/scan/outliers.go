package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/linalg"
)

var ( //tune
	// outlierRank is the number of rows that must be outliers before a batch fails by itself.
	outlierRank = 5.0
	// outlierRidge is the variance, in squared gray levels, below which a direction is not trusted.
	outlierRidge = 400.0
	// distanceOffset keeps ratios of squared distances stable in classes with little variation.
	distanceOffset = 10.0
	// suspectShare is the part of each class that is left out of its second, robust fit.
	suspectShare = 0.1
)

// classCore is a Gaussian fitted to a class without its suspects, the most distant rows. Poisoned
// rows inflate the covariance along their trigger and so mask each other, until they are left out.
type classCore struct {
	mean     []float32
	whitener linalg.Matrix
	// suspects holds the suspects' features minus mean.
	suspects linalg.Matrix
	// typicalDistance is the median squared distance of a row that the fit has not seen.
	typicalDistance float64
}

func fitClassCore(class *classSummary) classCore {
	rowCount := len(class.rows)
	covariance := linalg.NewMatrix(featureCount, featureCount)
	linalg.AddScaled(covariance.Data, class.scatter.Data, 1/float32(rowCount))
	distances := computeSquaredDistances(class.residuals, make([]float32, featureCount), linalg.ComputeWhitener(covariance, float32(outlierRidge)))
	sorted := slices.Clone(distances)
	slices.Sort(sorted)

	suspectCount := int(suspectShare * float64(rowCount))
	suspects := make([]float32, 0, suspectCount*featureCount)
	for row, distance := range distances {
		if distance > sorted[rowCount-1-suspectCount] {
			suspects = append(suspects, class.residuals.Row(row)...)
		}
	}
	core := classCore{mean: class.mean, suspects: linalg.WrapMatrix(suspects, len(suspects)/featureCount, featureCount)}
	clear(covariance.Data)
	linalg.AddLowerScatter(covariance, core.suspects)
	weight := 1 / float32(rowCount-core.suspects.RowCount)
	linalg.Combine(covariance.Data, -weight, class.scatter.Data, weight)
	core.whitener = linalg.ComputeWhitener(covariance, float32(outlierRidge))
	// The Sherman-Morrison formula gives a row's distance under a fit that leaves it out.
	median := sorted[rowCount/2]
	core.typicalDistance = median / max(1-median/float64(rowCount), 0.01)
	return core
}

// scoreSuspects returns two ratios of squared distances for each suspect: its distance from its
// class over that of a typical row, and over its distance from the nearest other class.
func scoreSuspects(classes []*classSummary) (outlierScores, mislabelScores []float64) {
	cores := make([]classCore, len(classes))
	for index, class := range classes {
		cores[index] = fitClassCore(class)
	}
	for index, core := range cores {
		var ownDistances []float64
		otherDistances := slices.Repeat([]float64{math.Inf(1)}, core.suspects.RowCount)
		for otherIndex, other := range cores {
			distances := computeSquaredDistances(core.suspects, subtractVectors(core.mean, other.mean), other.whitener)
			if otherIndex == index {
				ownDistances = distances
				continue
			}
			for row, distance := range distances {
				// Being closer to a class than its typical row is no further evidence of belonging to it.
				otherDistances[row] = min(otherDistances[row], max(distance, otherFloor*other.typicalDistance))
			}
		}
		for row, distance := range ownDistances {
			outlierScores = append(outlierScores, (distance+distanceOffset)/(core.typicalDistance+distanceOffset))
			mislabelScores = append(mislabelScores, (distance+distanceOffset)/(otherDistances[row]+distanceOffset))
		}
	}
	return outlierScores, mislabelScores
}

var otherFloor = 0.5 //tune
