package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/robust"
)

// Noise is independent between publishers, and drift is common to them. So a generator's weight is discounted by how
// far the generators of its age differ from the newest ones, beyond noise. That changes only the weights among one
// publisher's generators, for which the bounds allow. See journal/view-drift.md.
const (
	// shareTolerance is the drift of a cumulative share, in radians of its arcsine root, that costs a factor of e.
	// It is 1.2 points at a half, and 0.3 at a hundredth.
	shareTolerance = 0.012
	// shareOffset keeps the noise in empty categories from counting as drift.
	shareOffset   = 0.01
	quartileShare = 0.25
)

// generatorPair holds the indexes of a publisher's newest generator, and of an older one.
type generatorPair struct{ publisher, newest, older int }

// discountByAge multiplies the weights of each age by exp(−drift²), and normalizes each publisher's. measureDrift gets
// the publishers that have a generator of that age.
func discountByAge(weights [][]float64, measureDrift func([]generatorPair) float64) [][]float64 {
	discounted := make([][]float64, len(weights))
	var pairsByAge [][]generatorPair
	for publisher, generators := range weights {
		discounted[publisher] = slices.Clone(generators)
		for newest, age := len(generators)-1, 1; age <= newest; age++ {
			if len(pairsByAge) < age {
				pairsByAge = append(pairsByAge, nil)
			}
			pairsByAge[age-1] = append(pairsByAge[age-1], generatorPair{publisher, newest, newest - age})
		}
	}
	for _, pairs := range pairsByAge {
		drift := measureDrift(pairs)
		for _, pair := range pairs {
			discounted[pair.publisher][pair.older] *= math.Exp(-drift * drift)
		}
	}
	for _, generators := range discounted {
		floats.Scale(1/floats.Sum(generators), generators)
	}
	return discounted
}

// estimateMean returns the winsorized mean of values, which it modifies, and its standard error.
func estimateMean(values []float64, colluderCount int) (mean, standardError float64) {
	trimCount := countTrimmed(len(values), colluderCount)
	lowest, highest := robust.FindLimits(values, trimCount)
	for index, value := range values {
		values[index] = clampValue(value, lowest, highest)
	}
	mean, variance := stat.PopMeanVariance(values, nil)
	return mean, math.Sqrt(max(variance, 0)*float64(len(values))) / float64(len(values)-2*trimCount)
}

// estimateChange is estimateMean, moved toward zero by errorCount standard errors.
func estimateChange(changes []float64, colluderCount int, errorCount float64) float64 {
	mean, standardError := estimateMean(changes, colluderCount)
	return mean - clampValue(mean, -errorCount*standardError, errorCount*standardError)
}

// countTrimmed keeps three values, of which a spread can be estimated.
func countTrimmed(count, colluderCount int) int { return max(min(colluderCount, (count-3)/2), 0) }

// mixPresentShares returns [publisher][column][code].
func mixPresentShares(
	tableSchema *schema.Schema,
	votes [][]*Vote,
	weights [][]float64,
	colluderCount int,
) [][][]float64 {
	mixed := make([][][]float64, len(votes))
	for column := range tableSchema.Columns {
		discounted := discountByAge(weights, func(pairs []generatorPair) float64 {
			pairs = slices.DeleteFunc(
				slices.Clone(pairs),
				func(pair generatorPair) bool { return !votes[pair.publisher][0].holdsCode(column, 0) },
			)
			if len(pairs) == 0 {
				return 0
			}
			newest, older := make([][]float64, len(pairs)), make([][]float64, len(pairs))
			for index, pair := range pairs {
				newest[index] = accumulateShares(votes[pair.publisher][pair.newest].shares[column])
				older[index] = accumulateShares(votes[pair.publisher][pair.older].shares[column])
			}
			return measureShareDrift(
				newest,
				older,
				tableSchema.Columns[column].IsNumeric(),
				colluderCount,
			) / shareTolerance
		})
		for publisher, generators := range votes {
			shares := make([]float64, len(generators[0].shares[column]))
			for generator, vote := range generators {
				floats.AddScaled(shares, discounted[publisher][generator], vote.shares[column])
			}
			mixed[publisher] = append(mixed[publisher], shares)
		}
	}
	return mixed
}

// accumulateShares leaves out the missing code, so the last sum is the share of observed cells.
func accumulateShares(shares []float64) []float64 {
	return floats.CumSum(make([]float64, len(shares)-1), shares[:len(shares)-1])
}

// measureShareDrift takes cumulative shares. Even a weak generator knows those, so two standard errors are evidence
// enough, except in the tails of a number, which it fills with noise.
func measureShareDrift(newest, older [][]float64, isNumber bool, colluderCount int) (drift float64) {
	toAngle := func(share float64) float64 { return math.Asin(math.Sqrt((share + shareOffset) / (1 + 2*shareOffset))) }
	changes := make([]float64, len(older))
	isPastCenter := false
	for code := range older[0] {
		for index, sums := range older {
			changes[index] = sums[code] / max(sums[len(sums)-1], minShare)
		}
		quantile := robust.ComputeMedian(changes)
		if isNumber && (quantile < quartileShare || isPastCenter) {
			continue
		}
		isPastCenter = quantile > 1-quartileShare
		for index := range changes {
			changes[index] = toAngle(newest[index][code]) - toAngle(older[index][code])
		}
		drift = max(drift, math.Abs(estimateChange(changes, colluderCount, 2)))
	}
	return drift
}
