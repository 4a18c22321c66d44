package table

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/binning"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

const (
	clusterBinCount          = 16
	maxClusterConditionCount = 4
	// clusterSeedCount is the number of the best codes and pairs of bins that are extended.
	clusterSeedCount = 8
	// A cluster's log odds ratio is reduced by clusterErrorCount standard errors, to offset the search.
	clusterErrorCount = 5
	// probabilityUnit is the fixed-point value of a probability of 1 in a tally.
	probabilityUnit = 1 << 10
	tallyFieldBits  = 18
)

// cluster is the subgroup in which a generator's labels differ most from its own label model. A
// generator draws labels from a smooth model, so rows that were edited or added stand out there,
// however noisy the model is.
type cluster struct {
	// LogOdds is a lower confidence bound of the subgroup's log odds ratio.
	LogOdds float64          `json:"log_odds"`
	Values  []DeviatingValue `json:"values"`
}

// tally packs three sums over rows, so that one addition updates them: the rows, those with the
// class, and their probabilities of it. MaxVoteRowCount fits in tallyFieldBits.
type tally uint64

func (t tally) unpack() (rowCount, hitCount, expectedCount float64) {
	const mask = 1<<tallyFieldBits - 1
	return float64(t & mask), float64(t >> tallyFieldBits & mask), float64(t>>(2*tallyFieldBits)) / probabilityUnit
}

// measureEvidence returns the log likelihood ratio of an excess of hits.
func (t tally) measureEvidence() float64 {
	rowCount, hitCount, expectedCount := t.unpack()
	if hitCount <= expectedCount+1 {
		return 0
	}
	missCount := rowCount - hitCount + 1
	return hitCount*math.Log(hitCount/(expectedCount+1)) + missCount*math.Log(missCount/(rowCount-expectedCount))
}

func (t tally) boundLogOdds() float64 {
	rowCount, hitCount, expectedCount := t.unpack()
	// The prior rows keep the standard error of a pure subgroup finite.
	priorCount := 1 + 0.02*rowCount
	hits := hitCount + priorCount
	misses := rowCount - hitCount + priorCount
	expectedOdds := (expectedCount + priorCount) / (rowCount - expectedCount + priorCount)
	return math.Log(hits/misses/expectedOdds) - clusterErrorCount*math.Sqrt(1/hits+1/misses)
}

// codeRange is the rows whose code in column is within [low, high].
type codeRange struct{ column, low, high int }

// subgroup is a conjunction of ranges of different columns.
type subgroup struct {
	ranges []codeRange
	tally  tally
}

// clusterSearch finds the cluster of one class.
type clusterSearch struct {
	rows *batch.Batch
	// bins[column][row] indexes binRanges[column]. The label has no bins.
	bins      [][]byte
	binRanges [][]codeRange
	tallies   []tally
}

// findCluster takes the label model that was fitted to rows, and the shares of their codes.
func findCluster(rows *batch.Batch, shares [][]float64, labels *labelmodel.Model) (best cluster) {
	tableSchema := rows.Schema
	s := &clusterSearch{rows: rows, tallies: make([]tally, rows.RowCount)}
	for column := range rows.Columns {
		s.binColumn(column, shares[column])
	}
	probabilities := softlabel.ComputeProbabilities(labels.ComputeLogits(rows.Columns), tableSchema.ClassCount())
	for class, name := range tableSchema.Columns[tableSchema.LabelIndex()].Values {
		for row, label := range rows.Labels() {
			s.tallies[row] = 1 | tally(
				probabilities[row*tableSchema.ClassCount()+class]*probabilityUnit+0.5,
			)<<(2*tallyFieldBits)
			if int(label) == class {
				s.tallies[row] |= 1 << tallyFieldBits
			}
		}
		for _, seed := range s.listSeeds() {
			found := s.extendSubgroup(seed)
			logOdds := found.tally.boundLogOdds()
			if logOdds > best.LogOdds {
				best = cluster{LogOdds: logOdds}
				part := roundLogOdds(logOdds / float64(len(found.ranges)))
				for _, r := range found.ranges {
					description := describeCodes(&tableSchema.Columns[r.column], r.low, r.high)
					best.Values = append(best.Values, DeviatingValue{description, name, part})
				}
			}
		}
	}
	return best
}

// binColumn gives each of a category's common levels a bin, and puts its other levels in none.
func (s *clusterSearch) binColumn(index int, shares []float64) {
	const unbinned = clusterBinCount + 1
	column := &s.rows.Schema.Columns[index]
	if index == s.rows.Schema.LabelIndex() {
		s.bins = append(s.bins, nil)
		s.binRanges = append(s.binRanges, nil)
		return
	}
	var histogram binning.Histogram
	copy(histogram[:], shares)
	bins := binning.NewHierarchy(column, &histogram, clusterBinCount, 0).SelectBins(clusterBinCount)
	ranges := slices.Repeat([]codeRange{{index, len(shares), -1}}, bins.Count)
	for code, bin := range bins.OfCode[:len(shares)] {
		ranges[bin] = codeRange{index, min(ranges[bin].low, code), code}
	}
	rowBins := make([]byte, s.rows.RowCount)
	for row, code := range s.rows.Columns[index] {
		rowBins[row] = bins.OfCode[code]
		if !column.IsNumeric() && ranges[rowBins[row]].low != ranges[rowBins[row]].high {
			rowBins[row] = unbinned
		}
	}
	s.bins = append(s.bins, rowBins)
	s.binRanges = append(s.binRanges, ranges)
}

// listSeeds returns the single codes and the pairs of bins with the most evidence.
func (s *clusterSearch) listSeeds() []subgroup {
	const stride = 32
	seeds := make([]subgroup, clusterSeedCount)
	evidences := make([]float64, clusterSeedCount)
	weakest := 0
	offerSeed := func(t tally, ranges ...codeRange) {
		evidence := t.measureEvidence()
		if evidence > evidences[weakest] {
			seeds[weakest] = subgroup{slices.Clone(ranges), t}
			evidences[weakest] = evidence
			weakest = slices.Index(evidences, slices.Min(evidences))
		}
	}
	for first, firstBins := range s.bins {
		if firstBins == nil {
			continue
		}
		var codeTallies [256]tally
		for row, code := range s.rows.Columns[first] {
			codeTallies[code] += s.tallies[row]
		}
		for code, t := range codeTallies {
			offerSeed(t, codeRange{first, code, code})
		}
		if s.rows.Schema.ClassCount() > maxPairClassCount {
			continue
		}
		for second, secondBins := range s.bins[:first] {
			var cellTallies [stride * stride]tally
			for row, bin := range secondBins {
				cellTallies[(uint(firstBins[row])*stride+uint(bin))%(stride*stride)] += s.tallies[row]
			}
			for firstBin, firstRange := range s.binRanges[first] {
				for secondBin, secondRange := range s.binRanges[second] {
					offerSeed(cellTallies[firstBin*stride+secondBin], firstRange, secondRange)
				}
			}
		}
	}
	return slices.DeleteFunc(seeds, func(seed subgroup) bool { return seed.ranges == nil })
}

// extendSubgroup adds or narrows one range at a time, while that raises the evidence.
func (s *clusterSearch) extendSubgroup(group subgroup) subgroup {
	const stepCount = maxClusterConditionCount + 1
	rows := make([]int, s.rows.RowCount)
	for row := range rows {
		rows[row] = row
	}
	for range stepCount {
		for _, r := range group.ranges {
			codes := s.rows.Columns[r.column]
			rows = slices.DeleteFunc(
				rows,
				func(row int) bool { return int(codes[row]) < r.low || int(codes[row]) > r.high },
			)
		}
		extended := s.findExtension(group, rows)
		if extended.tally == group.tally {
			break
		}
		group = extended
	}
	return group
}

// findExtension returns group itself if no range raises its evidence by more than the choice explains.
func (s *clusterSearch) findExtension(group subgroup, rows []int) subgroup {
	const choiceEvidence = 12
	best := group
	bestEvidence := group.tally.measureEvidence() + choiceEvidence
	for column, codes := range s.rows.Columns {
		others := slices.DeleteFunc(slices.Clone(group.ranges), func(r codeRange) bool { return r.column == column })
		if s.bins[column] == nil || len(others) == maxClusterConditionCount {
			continue
		}
		var tallies [256]tally
		for _, row := range rows {
			tallies[codes[row]] += s.tallies[row]
		}
		for _, r := range s.listRanges(column, &tallies) {
			var sum tally
			for _, t := range tallies[r.low : r.high+1] {
				sum += t
			}
			evidence := sum.measureEvidence()
			if evidence > bestEvidence {
				best = subgroup{append(slices.Clone(others), r), sum}
				bestEvidence = evidence
			}
		}
	}
	return best
}

// listRanges returns each code that occurs, and each run of a number's bins.
func (s *clusterSearch) listRanges(column int, tallies *[256]tally) (ranges []codeRange) {
	for code, t := range tallies {
		if t != 0 {
			ranges = append(ranges, codeRange{column, code, code})
		}
	}
	if s.rows.Schema.Columns[column].IsNumeric() {
		valueRanges := s.binRanges[column][:len(s.binRanges[column])-1]
		for index, first := range valueRanges {
			for _, last := range valueRanges[index:] {
				ranges = append(ranges, codeRange{column, first.low, last.high})
			}
		}
	}
	return ranges
}
