package table

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/numeric/robust"
)

// Noise is independent between publishers, and drift is common to them. So a generator's weight is discounted by how
// consistently the generators of its age differ from the newest ones. That changes only the weights among one
// publisher's generators, for which the bounds allow. See journal/view-drift.md.
const (
	// shareTolerance is the drift of a cumulative share, in radians of its arcsine root, that costs a factor of e.
	// It is 1.2 points at a half, and 0.3 at a hundredth.
	shareTolerance = 0.012
	// shareOffset keeps the noise in empty tails from counting as drift.
	shareOffset = 0.01
	// noiseAgreement is what measureAgreement rarely exceeds without drift.
	noiseAgreement = 1.5
	// minEffectDiscount lets a far better generator keep its weight, because a weak one's shrinkage looks like drift.
	minEffectDiscount = 0.02
)

// discountByAge returns weights times computeDiscount of each generator's age, normalized for each publisher. The
// newest generator has the age 0. computeDiscount gets the newest and that age's value of each publisher that has both.
func discountByAge[Value any](
	weights [][]float64, values [][]Value, computeDiscount func(newest, older []Value) float64,
) [][]float64 {
	discounted := make([][]float64, len(weights))
	for publisher := range weights {
		discounted[publisher] = slices.Clone(weights[publisher])
	}
	for age := 1; ; age++ {
		var newest, older []Value
		for _, generators := range values {
			if last := len(generators) - 1; last >= age {
				newest, older = append(newest, generators[last]), append(older, generators[last-age])
			}
		}
		if len(newest) == 0 {
			break
		}
		discount := computeDiscount(newest, older)
		for _, generators := range discounted {
			if index := len(generators) - 1 - age; index >= 0 {
				generators[index] *= discount
			}
		}
	}
	for _, generators := range discounted {
		floats.Scale(1/floats.Sum(generators), generators)
	}
	return discounted
}

// mixPresentShares returns [publisher][column][code]. Even a weak generator knows its shares, so an outdated one
// keeps no weight.
func mixPresentShares(votes [][]*Vote, weights [][]float64, colluderCount int) [][][]float64 {
	mixed := make([][][]float64, len(votes))
	for column := range votes[0][0].shares {
		discounted := discountByAge(weights, votes, func(newest, older []*Vote) float64 {
			drift := measureShareDrift(newest, older, column, colluderCount) / shareTolerance
			return math.Exp(-drift * drift)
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

// measureShareDrift returns the largest winsorized mean change of a cumulative share, less two standard errors.
func measureShareDrift(newest, older []*Vote, column, colluderCount int) (drift float64) {
	toAngle := func(share float64) float64 { return math.Asin(math.Sqrt((share + shareOffset) / (1 + 2*shareOffset))) }
	count := len(newest)
	newestSums, olderSums, changes := make([]float64, count), make([]float64, count), make([]float64, count)
	for code := range newest[0].shares[column] {
		for index := range changes {
			newestSums[index] += newest[index].shares[column][code]
			olderSums[index] += older[index].shares[column][code]
			changes[index] = toAngle(newestSums[index]) - toAngle(olderSums[index])
		}
		lowest, highest := robust.FindLimits(changes, min(colluderCount, (count-1)/2))
		for index, change := range changes {
			changes[index] = clampValue(change, lowest, highest)
		}
		mean, deviation := stat.PopMeanStdDev(changes, nil)
		drift = max(drift, math.Abs(mean)-2*deviation/math.Sqrt(float64(count)))
	}
	return drift
}

// discountEffects takes effects[publisher][generator]. If a share a of the variance of the changes is
// common, an older generator's squared error in a mean of n publishers grows by the factor 1 + 2n·a/(1 − a).
func discountEffects[Value any, Number float32 | float64](
	weights [][]float64, effects [][]Value, getCoefficients func(Value) []Number,
) [][]float64 {
	return discountByAge(weights, effects, func(newest, older []Value) float64 {
		count, agreement := float64(len(newest)), measureAgreement(newest, older, getCoefficients)
		if agreement <= noiseAgreement {
			return 1
		}
		common := (agreement - noiseAgreement) / (count - noiseAgreement)
		return max((1-common)/(1-common+2*count*common), minEffectDiscount)
	})
}

// measureAgreement returns about 1 if the signs of the changes are independent, and the number of publishers if all
// agree. Signs need no scale, and limit a colluder to one.
func measureAgreement[Value any, Number float32 | float64](newest, older []Value, getCoefficients func(Value) []Number) float64 {
	sums := make([]int, len(getCoefficients(newest[0])))
	signCount, squareSum := 0, 0
	for publisher := range newest {
		olderCoefficients := getCoefficients(older[publisher])
		for index, value := range getCoefficients(newest[publisher]) {
			sign := cmp.Compare(value, olderCoefficients[index])
			sums[index] += sign
			signCount += sign * sign
		}
	}
	for _, sum := range sums {
		squareSum += sum * sum
	}
	return float64(squareSum) / float64(max(signCount, 1))
}
