package table

import (
	"math"

	"gonum.org/v1/gonum/floats"
)

const (
	// scoreUnit is the fixed-point value of one unit of log-odds.
	scoreUnit = 42
	// maxWeight bounds one column's log-odds, so that a weight fits in a byte.
	maxWeight = 3
	// effectSpread is the prior standard deviation of a bin's relative excess of one class.
	effectSpread = 0.6
	// noiseMargin is the number of standard deviations of privacy noise that a check
	// resolves in the publisher's favor.
	noiseMargin = 4
	// excessMargin is the number of standard deviations beyond which a bin's excess of one class is not shrunk.
	excessMargin = 1
	// specialMixWeight is the mean log-odds, of one column alone, that marks a special mix of patients.
	specialMixWeight = 1.1
)

// classModel is what a reference implies about one class, or one group of classes, against all others.
type classModel struct {
	classes []int
	// share is that of the reference's rows, and shareSigma the standard deviation of its noise.
	share, shareSigma float64
	// weights[feature][code] is a naive Bayes log-odds term plus maxWeight, in units of 1/scoreUnit.
	weights [][256]byte
	// allowanceWeights replaces weights in computeAllowance. With over two classes, it shrinks no clear excess.
	allowanceWeights [][256]byte
	// contrasts[feature][bin] is the bin's share of the class minus its share of the other rows.
	contrasts [][]float64
	// contrastSigma is the standard deviation of the noise in each contrast.
	contrastSigma float64
}

func newClassModel(released *releasedCounts, classCounts []float64, classSigma float64, classes []int) classModel {
	classCount := len(classCounts)
	total := floats.Sum(classCounts)
	insideTotal := 0.0
	insideNoise := math.Sqrt(float64(len(classes)))
	outsideNoise := math.Sqrt(float64(classCount - len(classes)))
	for _, class := range classes {
		insideTotal += classCounts[class]
	}
	outsideTotal := total - insideTotal
	prevalence := insideTotal / total
	model := classModel{
		classes:       classes,
		share:         prevalence,
		shareSigma:    classSigma * insideNoise / total,
		weights:       make([][256]byte, len(released.Features)),
		contrastSigma: released.Sigma * math.Hypot(insideNoise/insideTotal, outsideNoise/outsideTotal),
	}
	model.allowanceWeights = make([][256]byte, len(released.Features))
	for index, feature := range released.Features {
		binCount := feature.Bins.Count
		contrasts := make([]float64, binCount)
		weights := make([]byte, binCount)
		minWeights := make([]byte, binCount)
		for bin := range binCount {
			inside := 0.0
			binTotal := 0.0
			for _, class := range classes {
				inside += feature.Counts[class*binCount+bin]
			}
			for other := range classCount {
				binTotal += feature.Counts[other*binCount+bin]
			}
			contrasts[bin] = inside/insideTotal - (binTotal-inside)/outsideTotal
			weights[bin] = estimateWeight(contrasts[bin], model.contrastSigma, max(binTotal, 1)/total, prevalence)
			if classCount > 2 {
				minInside := inside - excessMargin*released.Sigma*insideNoise
				// The total of a bin has the noise of every class.
				rate := minInside / max(binTotal, inside, released.Sigma*math.Sqrt(float64(classCount)))
				minWeights[bin] = boundWeight(rate, prevalence)
			}
		}
		for code, bin := range feature.Bins.OfCode {
			model.weights[index][code] = weights[bin]
			model.allowanceWeights[index][code] = max(weights[bin], minWeights[bin])
		}
		model.contrasts = append(model.contrasts, contrasts)
	}
	return model
}

// estimateWeight returns the weight of a bin's log odds ratio, shrunk toward zero as far as noise dominates it.
func estimateWeight(contrast, sigma, binShare, prevalence float64) byte {
	priorVariance := effectSpread * effectSpread * binShare * binShare
	effect := contrast / binShare * priorVariance / (priorVariance + sigma*sigma)
	ratio := max(1+effect*(1-prevalence), 0.1) / max(1-effect*prevalence, 0.1)
	return encodeWeight(ratio)
}

// boundWeight returns the weight of a bin in which a class has at least the given rate, or 0 if that is no excess.
// With many classes, one bin can multiply a class's share far beyond what effectSpread allows.
func boundWeight(rate, prevalence float64) byte {
	if rate <= prevalence {
		return 0
	}
	return encodeWeight(rate / prevalence)
}

func encodeWeight(oddsRatio float64) byte {
	return byte(math.Round(scoreUnit * min(max(math.Log(oddsRatio)+maxWeight, 0), 2*maxWeight)))
}

// isFavoredByMix reports whether one column predicts the class for the rows as a whole, as age
// predicts the absence of an adult disease at a children's hospital.
func (m *classModel) isFavoredByMix(rows *countedRows) bool {
	for feature, column := range rows.features {
		weightSum := 0.0
		for code, weight := range &m.weights[feature] {
			weightSum += rows.totals[column][code] * float64(weight)
		}
		if weightSum > (maxWeight+specialMixWeight)*scoreUnit*float64(rows.rowCount) {
			return true
		}
	}
	return false
}
