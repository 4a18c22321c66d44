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
	// neighborhoods[column] lists the column's levels that may be examined in some class.
	neighborhoods [][]neighborhood
	values        []classValue
	pairs         pairScan
	repeats       repeatScan
}

// measureValues requires countColumns. It skips thinnedClass, of which a window holds hardly more rows
// than one batch, and often far fewer.
func (s *valueScan) measureValues(minorityEffort pairEffort, thinnedClass int) valueStatistics {
	rankedColumns := s.pairs.index.rankColumns(&s.countedRows)
	s.neighborhoods = resizeBuffer(s.neighborhoods, len(s.columns))
	for _, column := range s.features {
		s.neighborhoods[column] = s.listNeighborhoods(s.neighborhoods[column][:0], column)
	}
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
	prevalence := float64(s.classCounts[class]) / float64(len(s.labels)+1)
	levelCount := len(s.schema.Columns[column].Levels())
	// hitSums[i] is the sum of the levels below i.
	var hitSums [257]int32
	var hitSum int32
	for code, count := range counts[:levelCount] {
		hitSum += int32(count)
		hitSums[code+1] = hitSum
	}
	// The divisions of successive values overlap only if no unpredictable branch separates them.
	neighborhoods := s.neighborhoods[column]
	var examined [256]byte
	examinedCount := 0
	for index, n := range neighborhoods {
		examined[byte(examinedCount)] = byte(index)
		examinedCount += int((minClusterSize - 1 - counts[n.code]) >> 31)
	}
	rowCount := float64(s.rowCount)
	for _, index := range examined[:examinedCount] {
		n := &neighborhoods[index]
		code, low, high := int(n.code), int(n.low), int(n.high)
		hitCount, total := float64(counts[code]), s.totals[column][code]
		// The prior leaves a side with few rows at the prevalence.
		const priorRowCount = 10
		rate := max(minRateShare*prevalence,
			(float64(hitSums[code]-hitSums[low])+priorRowCount*prevalence)/float64(n.belowCount+priorRowCount),
			(float64(hitSums[high+1]-hitSums[code+1])+priorRowCount*prevalence)/float64(n.aboveCount+priorRowCount))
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

// neighborhood is the range [low, high] of levels around code that holds neighborFraction of the rows on each
// side, or else reaches the end of the grid.
type neighborhood struct {
	code, low, high        byte
	belowCount, aboveCount int32
}

// listNeighborhoods appends those of the column's levels that are neither too rare nor too common.
func (r *countedRows) listNeighborhoods(neighborhoods []neighborhood, column int) []neighborhood {
	totals := r.totals[column][:len(r.schema.Columns[column].Levels())]
	// rowSums[i] is the number of rows below level i.
	var rowSums [257]int32
	var rowSum int32
	for code, total := range totals {
		rowSum += int32(total)
		rowSums[code+1] = rowSum
	}
	rowCount := float64(r.rowCount)
	minRowCount := int32(math.Ceil(neighborFraction * rowCount))
	low, high := 0, 0
	for code, total := range totals {
		if total < minClusterSize || total > maxValueShare*rowCount {
			continue
		}
		for low+1 < code && rowSums[code]-rowSums[low+1] >= minRowCount {
			low++
		}
		for high = max(high, code); high+1 < len(totals) && rowSums[high+1]-rowSums[code+1] < minRowCount; {
			high++
		}
		neighborhoods = append(neighborhoods, neighborhood{
			byte(code), byte(low), byte(high), rowSums[code] - rowSums[low], rowSums[high+1] - rowSums[code+1],
		})
	}
	return neighborhoods
}
