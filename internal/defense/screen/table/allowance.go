package table

import (
	"math"

	"gonum.org/v1/gonum/floats"
)

// strongWeight is the log-odds, of one column alone in the reference, above which it earns an allowance.
const strongWeight = 0.7

// sumWeights sets weightSums from the reference's weight of each row's code.
func (x *rowIndex) sumWeights(rows *countedRows, model *classModel) {
	x.modelShare = model.share
	x.weightSums = resizeBuffer(x.weightSums, len(x.featureOfSet))
	clear(x.weightSums)
	for index, column := range rows.features {
		feature := &x.features[index]
		for code, rowCount := range &rows.totals[column] {
			if rowCount > 0 {
				x.weightSums[feature.start+int(feature.bins.OfCode[code])] += rowCount * float64(
					model.allowanceWeights[index][code],
				)
			}
		}
	}
}

// averageWeights returns the mean of the reference's weights over the rows of bins.
func (s *subgroupSearch) averageWeights(bins binRange) float64 {
	return floats.Sum(s.weightSums[bins.start:bins.end]) / max(s.countRows(bins), 1)
}

func (s *subgroupSearch) countRows(bins binRange) float64 {
	return float64(sumTallies(s.marginals[bins.start:bins.end]) & countMask)
}

// computeAllowance returns the odds ratio, at least 1, that a condition with the given mean weight
// explains. The risk model understates a column that nearly decides the label at every hospital:
// its weights are shrunk, and one slope scales them all.
func computeAllowance(meanWeight float64, d direction) float64 {
	logOdds := meanWeight/scoreUnit - maxWeight
	if d == deficit {
		logOdds = -logOdds
	}
	return math.Exp(explainedExponent * max(logOdds-strongWeight, 0))
}

// invertAllowance returns the largest odds ratio of one column in the reference that earns the given allowance.
func invertAllowance(allowance float64) float64 {
	return math.Exp(strongWeight) * math.Pow(allowance, 1/explainedExponent)
}
