package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/robust"
)

const (
	// effectTolerance is the drift of a coefficient, in log odds, that costs a factor of e.
	effectTolerance = 0.05
	// labelDriftFactor makes up for the error margin and the shrinkage, which hide about half of a change in a label's effect.
	labelDriftFactor = 2
	// angleTolerance is the rotation of all main effects on a label, in radians, that costs a factor of e.
	angleTolerance = 0.12
	// falseDriftProbability is the chance that noise alone discounts one age's effects.
	falseDriftProbability = 0.01
	// minKeptShare is the part of an effect that a generator keeps of what an equally good one has.
	minKeptShare = 0.5
	// maxUnexplainedErrorCount limits the margin, in standard errors, of a change beyond a measured shrinkage.
	maxUnexplainedErrorCount = 3
	// minComparedEffect is the size, in log odds, below which the other columns' effects say nothing on shrinkage.
	minComparedEffect = 0.1
	// A generator shrinks its effects because of its noise. If the standard deviation of the noise that it adds to a
	// row's logit is s, it keeps at least about 1 − shrinkagePerNoise · s of them.
	shrinkagePerNoise = 3
)

// effectChanges compares the main effects of the generators of one age with those of the newest.
type effectChanges struct {
	newest, older [][]float64
	colluderCount int
	// signalRatio is that of the newest generators over that of the older ones, up to 1.
	signalRatio float64
	// columns is nil, or holds the column of each effect.
	columns []int
}

// discountEffects discounts each age by measureDrift, if enough publishers have it to show the noise.
func discountEffects(
	weights [][]float64, colluderCount int, getEffects func(publisher, generator int) []float64,
	measureDrift func(effectChanges) float64,
) [][]float64 {
	return discountByAge(weights, func(pairs []generatorPair) float64 {
		if len(pairs) < 3 {
			return 0
		}
		changes := effectChanges{colluderCount: colluderCount}
		var ratios []float64
		for _, pair := range pairs {
			changes.newest = append(changes.newest, getEffects(pair.publisher, pair.newest))
			changes.older = append(changes.older, getEffects(pair.publisher, pair.older))
			ratios = append(ratios, weights[pair.publisher][pair.newest]/weights[pair.publisher][pair.older])
		}
		changes.signalRatio = math.Pow(min(robust.ComputeMedian(ratios), 1), 1.0/weightExponent)
		return measureDrift(changes)
	})
}

// listSums returns each publisher's newestFactor · newest + olderFactor · older.
func (c effectChanges) listSums(effect int, newestFactor, olderFactor float64) []float64 {
	sums := make([]float64, len(c.newest))
	for index := range sums {
		sums[index] = newestFactor*c.newest[index][effect] + olderFactor*c.older[index][effect]
	}
	return sums
}

// measureLargestDrift finds one effect that has changed. A weaker generator shrinks its effects, so a change toward
// zero is no drift as far as listKeptShares explains it.
func (c effectChanges) measureLargestDrift() (drift float64) {
	errorCount := distuv.StudentsT{Sigma: 1, Nu: c.countDegreesOfFreedom()}.
		Quantile(1 - falseDriftProbability/2/float64(max(len(c.newest[0]), 1)))
	// A label's kept shares are measured, so only the change itself needs the margin for the number of effects.
	unexplainedErrorCount := errorCount
	if c.columns != nil {
		unexplainedErrorCount = min(errorCount, maxUnexplainedErrorCount)
	}
	for effect, keptShare := range c.listKeptShares() {
		change := estimateChange(c.listSums(effect, 1, -1), c.colluderCount, errorCount)
		if c.columns != nil {
			// Few of a label's effects differ from zero, so the fall of one needs no margin for their number.
			older := estimateChange(c.listSums(effect, 0, 1), c.colluderCount, errorCount)
			if fall := estimateChange(
				c.listSums(effect, 1, -1),
				c.colluderCount,
				unexplainedErrorCount,
			); fall*older < 0 {
				change = fall
			}
		}
		if math.Abs(change) > drift {
			unexplained := estimateChange(c.listSums(effect, 1, -keptShare), c.colluderCount, unexplainedErrorCount)
			drift = max(drift, min(math.Abs(change), unexplained*math.Copysign(1, change)))
		}
	}
	return drift / effectTolerance
}

// listKeptShares returns the least part of each effect that the newest generators keep without drift. It is what
// their added noise explains, or what the effects of the other columns keep, if that is significantly less.
func (c effectChanges) listKeptShares() []float64 {
	shares := slices.Repeat([]float64{minKeptShare * c.signalRatio}, len(c.newest[0]))
	// slopeSums regresses the newest effects on the older ones. variance is that of product.
	type slopeSums struct{ product, square, variance float64 }
	var total slopeSums
	sumsByColumn := map[int]slopeSums{}
	for effect, column := range c.columns {
		newest, newestError := estimateMean(c.listSums(effect, 1, 0), c.colluderCount)
		older, olderError := estimateMean(c.listSums(effect, 0, 1), c.colluderCount)
		addEffect := func(s slopeSums) slopeSums {
			variance := older*older*newestError*newestError + newest*newest*olderError*olderError
			return slopeSums{s.product + newest*older, s.square + older*older, s.variance + variance}
		}
		total, sumsByColumn[column] = addEffect(total), addEffect(sumsByColumn[column])
	}
	noiseFactor := max(1-shrinkagePerNoise*c.measureAddedNoise(), 0)
	const priorSquare = minComparedEffect * minComparedEffect
	for effect, column := range c.columns {
		own := sumsByColumn[column]
		product := total.product - own.product + noiseFactor*priorSquare
		square := total.square - own.square + priorSquare
		factor := clampValue(product/square, 0, 1)
		upperFactor := (product + 2*math.Sqrt(max(total.variance-own.variance, 0))) / square
		shares[effect] = max(shares[effect], factor*factor, min(upperFactor, noiseFactor))
	}
	return shares
}

// measureAddedNoise returns the standard deviation of the noise that a newest generator adds to a row's logit, beyond
// an older one's and beyond the sampling error of that difference between equally noisy generators.
func (c effectChanges) measureAddedNoise() float64 {
	var addedVariance, squareSum float64
	for effect := range c.columns {
		_, newestError := estimateMean(c.listSums(effect, 1, 0), c.colluderCount)
		_, olderError := estimateMean(c.listSums(effect, 0, 1), c.colluderCount)
		addedVariance += newestError*newestError - olderError*olderError
		squareSum += math.Pow(olderError, 4)
	}
	// Each of the two variances of an effect has a relative variance of 2 over its degrees of freedom.
	samplingError := math.Sqrt(4 * squareSum / c.countDegreesOfFreedom())
	return math.Sqrt(max(addedVariance-2*samplingError, 0) * float64(len(c.newest)))
}

// countDegreesOfFreedom returns those of a standard error of estimateMean.
func (c effectChanges) countDegreesOfFreedom() float64 {
	return float64(len(c.newest) - 2*countTrimmed(len(c.newest), c.colluderCount) - 1)
}

// measureRotation finds many effects that have each changed by less than their noise. Shrinkage is no rotation.
func (c effectChanges) measureRotation() float64 {
	var product, newestSquare, olderSquare float64
	for effect := range c.newest[0] {
		newest, _ := estimateMean(c.listSums(effect, 1, 0), c.colluderCount)
		older, _ := estimateMean(c.listSums(effect, 0, 1), c.colluderCount)
		product, newestSquare, olderSquare = product+newest*older, newestSquare+newest*newest, olderSquare+older*older
	}
	if newestSquare*olderSquare == 0 {
		return 0
	}
	var excess, noiseVariance float64
	for effect := range c.newest[0] {
		residual, standardError := estimateMean(c.listSums(effect, 1, -max(product, 0)/olderSquare), c.colluderCount)
		excess += residual*residual - standardError*standardError
		noiseVariance += 2 * math.Pow(standardError, 4)
	}
	squaredSine := clampValue((excess-3*math.Sqrt(noiseVariance))/newestSquare, 0, 1)
	return math.Asin(math.Sqrt(squaredSine)) / angleTolerance
}

// discountLogit takes the results of convertLogit.
func (f *labelFit) discountLogit(converted [][][]float32) [][]float64 {
	getEffects := func(publisher, generator int) []float64 {
		effects, _ := f.listMainEffects(converted[publisher][generator])
		return effects
	}
	return discountEffects(f.weights, f.colluderCount, getEffects, func(c effectChanges) float64 {
		_, c.columns = f.listMainEffects(converted[0][0])
		return max(labelDriftFactor*c.measureLargestDrift(), c.measureRotation())
	})
}

// listMainEffects returns a number's slope, and the effect of every other code, each for one standard deviation,
// and the column of each.
func (f *labelFit) listMainEffects(cells []float32) (effects []float64, columns []int) {
	for index, column := range f.basis.Columns {
		slope, rank := 0.0, 0.0
		shares := f.shares[index]
		for code, cell := range cells[column.CellOffset:][:column.CellCount] {
			share := shares[code]
			if !f.schema.Columns[index].IsNumeric() || code == len(shares)-1 {
				effects = append(effects, math.Sqrt(share)*float64(cell))
				continue
			}
			observedShare := max(1-shares[len(shares)-1], minShare)
			slope += share * math.Sqrt(12/observedShare) * ((rank+share/2)/observedShare - 0.5) * float64(cell)
			rank += share
		}
		if rank > 0 {
			effects = append(effects, slope)
		}
		columns = append(columns, slices.Repeat([]int{index}, len(effects)-len(columns))...)
	}
	return effects, columns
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
	return discountEffects(f.input.weights, f.input.colluderCount, func(publisher, generator int) (effects []float64) {
		for _, offset := range offsets {
			effects = append(effects, float64(converted[publisher][generator].Data[offset]))
		}
		return effects
	}, effectChanges.measureLargestDrift)
}
