package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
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
	// effectTolerance is the drift of a coefficient, in log odds, that costs a factor of e.
	effectTolerance = 0.05
	// falseDriftProbability is the chance that noise alone discounts one age's effects.
	falseDriftProbability = 0.01
	// minKeptShare is the part of an effect that a generator keeps of what an equally good one has.
	minKeptShare = 0.5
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

// estimateChange returns the winsorized mean of changes, moved toward zero by errorCount standard errors. It modifies
// changes.
func estimateChange(changes []float64, colluderCount int, errorCount float64) float64 {
	trimCount := countTrimmed(len(changes), colluderCount)
	lowest, highest := robust.FindLimits(changes, trimCount)
	for index, change := range changes {
		changes[index] = clampValue(change, lowest, highest)
	}
	mean, variance := stat.PopMeanVariance(changes, nil)
	margin := errorCount * math.Sqrt(max(variance, 0)*float64(len(changes))) / float64(len(changes)-2*trimCount)
	return mean - clampValue(mean, -margin, margin)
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

// discountEffects finds the coefficient that has drifted most. A weaker generator shrinks its effects, so a change
// toward zero is no drift as far as its lower weight explains it.
func discountEffects(
	weights [][]float64,
	colluderCount int,
	getEffects func(publisher, generator int) []float32,
) [][]float64 {
	return discountByAge(weights, func(pairs []generatorPair) (drift float64) {
		keptCount := len(pairs) - 2*countTrimmed(len(pairs), colluderCount)
		if keptCount < 3 {
			return 0
		}
		effects, changes := make([][2][]float32, len(pairs)), make([]float64, len(pairs))
		for index, pair := range pairs {
			effects[index] = [2][]float32{
				getEffects(pair.publisher, pair.newest),
				getEffects(pair.publisher, pair.older),
			}
			changes[index] = weights[pair.publisher][pair.newest] / weights[pair.publisher][pair.older]
		}
		keptShare := minKeptShare * math.Pow(min(robust.ComputeMedian(changes), 1), 1.0/weightExponent)
		errorCount := distuv.StudentsT{Sigma: 1, Nu: float64(keptCount - 1)}.
			Quantile(1 - falseDriftProbability/2/float64(max(len(effects[0][0]), 1)))
		estimateAgainst := func(coefficient int, olderFactor float64) float64 {
			for index, pair := range effects {
				changes[index] = float64(pair[0][coefficient]) - olderFactor*float64(pair[1][coefficient])
			}
			return estimateChange(changes, colluderCount, errorCount)
		}
		for coefficient := range effects[0][0] {
			if change := estimateAgainst(coefficient, 1); math.Abs(change) > drift {
				unexplained := estimateAgainst(coefficient, keptShare)
				drift = max(drift, min(math.Abs(change), unexplained*math.Copysign(1, change)))
			}
		}
		return drift / effectTolerance
	})
}

// discountColumn compares only the main effects among the weights of layout.Columns[index]. A weak generator fills
// empty tails and missing cells with noise, which gives it other curves and scales at every publisher alike.
func (f *chainFit) discountColumn(index int, converted [][]linalg.Matrix) [][]float64 {
	column := &f.layout.Columns[index]
	var offsets []int
	for _, earlier := range f.layout.Columns[:index] {
		featureCount := earlier.Features.ColumnCount
		if earlier.IsNumber {
			featureCount = min(featureCount, 1)
		} else if earlier.HasMissingNode {
			featureCount--
		}
		for offset, node := range f.layout.Nodes[column.NodeOffset:][:column.NodeCount] {
			for feature := range featureCount {
				if node.Kind == chain.NodeLocation || node.Kind == chain.NodeClass {
					offsets = append(offsets, (earlier.FeatureOffset+feature)*column.NodeCount+offset)
				}
			}
		}
	}
	return discountEffects(f.input.weights, f.input.colluderCount, func(publisher, generator int) (effects []float32) {
		for _, offset := range offsets {
			effects = append(effects, converted[publisher][generator].Data[offset])
		}
		return effects
	})
}
