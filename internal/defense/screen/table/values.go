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
	// majorityVisitFactor is the effort spent on the majority class; see measureValues.
	majorityVisitFactor = 1.5
	// noClass differs from every class.
	noClass = -1
)

// valueStatistics holds the results of the exact-value checks on one set of rows.
type valueStatistics struct{ label, cluster, pair float64 }

// classValue identifies the rows of one class that have one exact value.
type classValue struct {
	column, code int
	rowCount     int
	// The levels [low, high] are the value and its neighbors.
	low, high int
	// priority is a z-score of rowCount against the adjacent values.
	priority float64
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

// measureValues requires countColumns. It limits the search for pairs to visitFactor times the row
// count in all minority classes together, and majorityVisitFactor times in the majority class. It skips
// thinnedClass, of which a window holds hardly more rows than one batch, and often far fewer.
func (s *valueScan) measureValues(visitFactor float64, thinnedClass int) valueStatistics {
	rankedColumns := s.pairs.index.rankColumns(&s.countedRows)
	s.pairs.index.interleaveColumns(&s.countedRows)
	var result valueStatistics
	for class, rowCount := range s.classCounts {
		if rowCount < minClusterSize || class == thinnedClass {
			continue
		}
		s.values = s.values[:0]
		for _, column := range rankedColumns {
			s.measureLabelRates(column, class, &result)
		}
		classFactor := majorityVisitFactor
		if majorityClass := s.findMajorityClass(); class != majorityClass {
			classFactor = visitFactor * float64(rowCount) / float64(len(s.labels)-s.classCounts[majorityClass])
		}
		maxVisitCount := int(classFactor * float64(len(s.labels)))
		result.pair = max(result.pair, s.pairs.measurePairs(&s.countedRows, class, s.values, maxVisitCount))
	}
	return result
}

// measureLabelRates raises result to the ratio of each value's odds of class to the odds on its
// higher side, and appends the values of a finely divided column to s.values.
func (s *valueScan) measureLabelRates(column, class int, result *valueStatistics) {
	counts, totals := s.getCounts(column, class), &s.totals[column]
	prevalence := float64(s.classCounts[class]) / float64(len(s.labels)+1)
	levelCount := len(s.schema.Columns[column].Levels())
	// hitSums[i] and rowSums[i] are the sums of the levels below i.
	var hitSums, rowSums [257]float64
	for code := range levelCount {
		hitSums[code+1] = hitSums[code] + float64(counts[code])
		rowSums[code+1] = rowSums[code] + totals[code]
	}
	neighbors := neighborRange{minMass: neighborFraction * float64(s.rowCount)}
	for code := range levelCount {
		if counts[code] < minClusterSize || totals[code] > maxValueShare*float64(len(s.labels)) {
			continue
		}
		hitCount, rate := float64(counts[code]), minRateShare*prevalence
		low, high := neighbors.advanceToCode(rowSums[:levelCount+1], code)
		for _, side := range [2][2]int{{low, code}, {code + 1, high + 1}} {
			sideHits := hitSums[side[1]] - hitSums[side[0]]
			sideRows := rowSums[side[1]] - rowSums[side[0]]
			// The prior leaves a side with few rows at the prevalence.
			const priorRowCount = 10
			rate = max(rate, (sideHits+priorRowCount*prevalence)/(sideRows+priorRowCount))
		}
		if levelCount <= minFineLevelCount {
			if totals[code] <= maxClusterShare*float64(len(s.labels)) {
				result.cluster = max(result.cluster, estimateClusterRatio(hitCount, totals[code], rate/(1-rate), clusterMissPrior, float64(len(s.labels))))
			}
			continue
		}
		result.label = raiseOddsRatio(result.label, hitCount, totals[code], rate/(1-rate), valueEvidence)
		adjacent := float64(counts[max(code-1, 0)]+counts[min(code+1, high)]) / 2
		// Privacy noise makes honest histograms spiky, so a spike counts less than a label rate.
		// Without maxSpikePriority, a few large spikes would take all the visits of a large class.
		const spikeWeight, maxSpikePriority = 0.2, 2
		priority := (hitCount-rate*totals[code])/math.Sqrt(rate*(1-rate)*totals[code]+4) +
			min(spikeWeight*(hitCount-adjacent)/math.Sqrt(adjacent+4), maxSpikePriority)
		s.values = append(s.values, classValue{column, code, int(counts[code]), low, high, priority})
	}
}

// neighborRange is the range [low, high] of levels around a code that holds minMass rows on each
// side, or else reaches the end of the grid.
type neighborRange struct {
	minMass   float64
	low, high int
}

// advanceToCode moves the range to code, which must not decrease. rowSums[i] is the number of rows
// below level i.
func (r *neighborRange) advanceToCode(rowSums []float64, code int) (low, high int) {
	for r.low+1 < code && rowSums[code]-rowSums[r.low+1] >= r.minMass {
		r.low++
	}
	r.high = max(r.high, code)
	for r.high+2 < len(rowSums) && rowSums[r.high+1]-rowSums[code+1] < r.minMass {
		r.high++
	}
	return r.low, r.high
}
