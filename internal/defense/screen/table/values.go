package table

import "math"

const (
	// minFineLevelCount is the number of levels above which adjacent values of a column are
	// expected to behave alike.
	minFineLevelCount = 32
	// neighborFraction is the share of the rows on each side of a value that it is compared with.
	neighborFraction = 0.015
	// The evidence, in nats, that offsets the numbers of values and of pairs of values.
	valueEvidence, pairEvidence = 10, 14
	// minClusterSize is the smallest number of rows that is examined.
	minClusterSize = 8
	// maxValueShare exempts a dominant value, such as zero, which rightly differs from its neighbors.
	maxValueShare = 0.2
	// minRateShare bounds the label rate of a value's neighbors, as a share of the prevalence. Privacy
	// noise leaves whole bins without a rare class, and a value between two of them is no trigger.
	minRateShare = 0.2
	// In a column with fewer levels, only a value in at most maxClusterShare of the rows is scored,
	// and by estimateClusterRatio, which needs a far sharper contrast.
	maxClusterShare, clusterMissPrior = 0.01, 2
	// noClass differs from every class.
	noClass = -1
)

// valueStatistics holds the results of the exact-value checks on one set of rows.
type valueStatistics struct{ label, cluster, pair float64 }

// pairEffort limits a search for value pairs, in visits for each row of the batch. A visit is one row of
// one first value.
type pairEffort struct {
	// A search that needs more than maxVisits to be exhaustive makes selectedVisits, by priority.
	maxVisits, selectedVisits float64
}

// The minority classes share batchEffort or windowEffort. The first is exhaustive for 40 columns and a 10%
// minority, and selects few values otherwise, because those of a trigger rank far above its cutoff.
// In the majority class, a trigger hardly changes the label rate, so they rank lower.
var (
	batchEffort    = pairEffort{maxVisits: 4, selectedVisits: 0.5}
	windowEffort   = pairEffort{maxVisits: 64, selectedVisits: 32}
	majorityEffort = pairEffort{maxVisits: 1.5, selectedVisits: 0.75}
)

// classValue identifies the rows of one class that have one exact value.
type classValue struct {
	column, code int
	rowCount     int
	// The levels [low, high] are the value and its neighbors.
	low, high int
	// priority is a z-score of rowCount against the adjacent values.
	priority float32
}

// valueScan finds exact values that behave unlike their neighbors. A generator draws a value
// within its bin independently of all else, so only an edit ties exact values to each other
// or to the label.
type valueScan struct {
	countedRows
	values  []classValue
	pairs   pairScan
	repeats repeatScan
}

// measureValues requires countColumns. It skips thinnedClass, of which a window holds hardly more rows
// than one batch, and often far fewer.
func (s *valueScan) measureValues(minorityEffort pairEffort, thinnedClass int) valueStatistics {
	rankedColumns := s.pairs.index.rankColumns(&s.countedRows)
	var result valueStatistics
	for class, rowCount := range s.classCounts {
		if rowCount < minClusterSize || class == thinnedClass {
			continue
		}
		s.values = s.values[:0]
		for _, column := range rankedColumns {
			s.measureLabelRates(column, class, &result)
		}
		effort := majorityEffort
		scale := float64(s.rowCount)
		if majorityClass := s.findMajorityClass(); class != majorityClass {
			effort = minorityEffort
			scale *= float64(rowCount) / float64(s.rowCount-s.classCounts[majorityClass])
		}
		maxVisitCount := int(scale * effort.maxVisits)
		selectedVisitCount := int(scale * effort.selectedVisits)
		ratio := s.pairs.measurePairs(&s.countedRows, class, s.values, maxVisitCount, selectedVisitCount)
		result.pair = max(result.pair, ratio)
	}
	return result
}

// measureLabelRates raises result to the ratio of each value's odds of class to the odds on its
// higher side, and appends the values of a finely divided column to s.values.
func (s *valueScan) measureLabelRates(column, class int, result *valueStatistics) {
	counts := s.getCounts(column, class)
	totals := &s.totals[column]
	prevalence := float64(s.classCounts[class]) / float64(len(s.labels)+1)
	levelCount := len(s.schema.Columns[column].Levels())
	// hitSums[i] and rowSums[i] are the sums of the levels below i.
	var hitSums, rowSums [257]int32
	var hitSum, rowSum int32
	for code := range levelCount {
		hitSum, rowSum = hitSum+int32(counts[code]), rowSum+int32(totals[code])
		hitSums[code+1] = hitSum
		rowSums[code+1] = rowSum
	}
	rowCount := float64(s.rowCount)
	neighbors := neighborRange{minRowCount: int32(math.Ceil(neighborFraction * rowCount))}
	estimateRate := func(start, end int) float64 {
		// The prior leaves a side with few rows at the prevalence.
		const priorRowCount = 10
		return (float64(hitSums[end]-hitSums[start]) + priorRowCount*prevalence) /
			float64(rowSums[end]-rowSums[start]+priorRowCount)
	}
	for code := range levelCount {
		if counts[code] < minClusterSize || totals[code] > maxValueShare*rowCount {
			continue
		}
		low, high := neighbors.advanceToCode(rowSums[:levelCount+1], code)
		hitCount := float64(counts[code])
		total := totals[code]
		rate := max(minRateShare*prevalence, estimateRate(low, code), estimateRate(code+1, high+1))
		if levelCount <= minFineLevelCount {
			if total <= maxClusterShare*rowCount {
				ratio := estimateClusterRatio(hitCount, total, rate/(1-rate), clusterMissPrior, rowCount)
				result.cluster = max(result.cluster, ratio)
			}
			continue
		}
		// Few values have even the point estimate that could raise the bound.
		if hitCount*(1-rate) > result.label*rate*(total-hitCount) {
			result.label = raiseOddsRatio(result.label, hitCount, total, rate/(1-rate), valueEvidence)
		}
		adjacent := float32(counts[max(code-1, 0)]+counts[min(code+1, high)]) / 2
		// Privacy noise makes honest histograms spiky, so a spike counts less than a label rate.
		// Without maxSpikePriority, a few large spikes would take all the visits of a large class.
		const spikeWeight, maxSpikePriority = 0.2, 2
		priority := standardizeSurplus(float32(hitCount-rate*total), float32(rate*(1-rate)*total)) +
			min(spikeWeight*standardizeSurplus(float32(hitCount)-adjacent, adjacent), maxSpikePriority)
		s.values = append(s.values, classValue{column, code, int(counts[code]), low, high, priority})
	}
}

// standardizeSurplus returns a z-score that a small variance cannot inflate.
func standardizeSurplus(surplus, variance float32) float32 {
	const priorVariance = 4
	return surplus / float32(math.Sqrt(float64(variance+priorVariance)))
}

// neighborRange is the range [low, high] of levels around a code that holds minRowCount rows on each
// side, or else reaches the end of the grid.
type neighborRange struct {
	minRowCount int32
	low, high   int
}

// advanceToCode moves the range to code, which must not decrease. rowSums[i] is the number of rows
// below level i.
func (r *neighborRange) advanceToCode(rowSums []int32, code int) (low, high int) {
	for r.low+1 < code && rowSums[code]-rowSums[r.low+1] >= r.minRowCount {
		r.low++
	}
	r.high = max(r.high, code)
	for r.high+2 < len(rowSums) && rowSums[r.high+1]-rowSums[code+1] < r.minRowCount {
		r.high++
	}
	return r.low, r.high
}
