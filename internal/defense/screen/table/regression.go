package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// countRegressionBuckets is countBuckets under a logistic regression of class on the batch's bins. It requires
// chooseBins, and takes one Newton step for each feature in turn.
func (s *subgroupSearch) countRegressionBuckets(rows *countedRows, class int) (counts bucketCounts) {
	const sweepCount, ridge, maxStep = 3, 10, 1
	classCount := float64(rows.classCounts[class])
	odds := slices.Repeat([]float64{classCount / (float64(rows.rowCount) - classCount)}, rows.rowCount)
	weights := make([][256]float64, len(rows.features))
	// leverages holds the change of each row's log-odds for each unit of its own residual.
	leverages := make([]float64, rows.rowCount)
	for sweep := range sweepCount {
		for feature, column := range rows.features {
			bins, codes := &s.features[feature].bins, rows.columns[column][:len(odds)]
			var gradients, curvatures, factors [256]float64
			for row, code := range codes {
				missProbability := 1 / (1 + odds[row])
				gradients[bins.OfCode[code]] -= 1 - missProbability
				curvatures[bins.OfCode[code]] += missProbability * (1 - missProbability)
			}
			for code, hitCount := range rows.getCounts(column, class) {
				gradients[bins.OfCode[code]] += float64(hitCount)
			}
			for bin := range bins.Count {
				step := (gradients[bin] - ridge*weights[feature][bin]) / (curvatures[bin] + ridge)
				step = min(max(step, -maxStep), maxStep)
				weights[feature][bin] += step
				factors[bin] = math.Exp(step)
			}
			for row, code := range codes {
				odds[row] *= factors[bins.OfCode[code]]
			}
			if sweep == sweepCount-1 {
				// All features share one intercept.
				interceptLeverage := 1 / (floats.Sum(curvatures[:]) + ridge*float64(bins.Count))
				for row, code := range codes {
					leverages[row] += 1/(curvatures[bins.OfCode[code]]+ridge) - interceptLeverage
				}
			}
		}
	}
	// A row's own label moves its score, so rows that have the class leave the lowest buckets and hide a floor.
	// Only a part of that is undone: with all of it, a group of equal risk is flat and looks like a floor.
	const leverageShare = 0.5
	sides := make([]int, rows.rowCount)
	for row, label := range rows.labels {
		if int(label) == class {
			sides[row] = 1
		}
		odds[row] = math.Log(odds[row]) - leverageShare*leverages[row]*(float64(sides[row])-odds[row]/(1+odds[row]))
	}
	lowest, highest := slices.Min(odds), slices.Max(odds)
	for row, logOdds := range odds {
		counts[sides[row]][int(bucketCount*(logOdds-lowest)/(highest-lowest+1e-6))]++
	}
	return counts
}
