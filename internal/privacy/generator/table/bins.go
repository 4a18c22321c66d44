package table

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
)

// The most bins of each stage. A numeric column may also have a bin for missing values, in which
// case its first stage says only whether the test was done.
var (
	numericBinCounts  = []int{1, 3, 8, 24}
	categoryBinCounts = []int{3, 8, 64}
)

// binnedColumn groups a column's codes into nested bins. Every bin is a run of codes in order,
// and every stage splits bins of the previous stage.
type binnedColumn struct {
	// base is the released probability of each code.
	base  []float64
	order []byte
	// starts[stage] holds the index in order of each bin's first code, then len(order).
	starts      [maxStageCount + 1][]int
	binCounts   [maxStageCount + 1]int
	finestStage int
	// childCounts[stage] holds the number of bins into which the next stage splits each bin.
	childCounts [maxStageCount][]int
	// isNumeric is set if adjacent bins hold adjacent numbers, and hasMissingBin if the last bin
	// of such a column holds only the missing code.
	isNumeric, hasMissingBin bool
}

// newBinnedColumn derives bins from base. No bin gets less probability than minimumMass, below
// which its counts would be mostly noise.
func newBinnedColumn(column *schema.Column, base []float64, minimumMass float64) *binnedColumn {
	c := &binnedColumn{base: base, order: make([]byte, len(base)), isNumeric: column.IsNumeric()}
	for code := range c.order {
		c.order[code] = byte(code)
	}
	c.starts[0] = []int{0, len(base)}
	c.binCounts[0] = 1
	if c.isNumeric {
		c.splitNumbers(minimumMass)
	} else {
		c.splitCategories(minimumMass)
	}
	return c
}

// addStage appends a stage, unless it would repeat the previous one.
func (c *binnedColumn) addStage(starts []int) {
	if binCount := len(starts) - 1; c.finestStage == 0 || binCount > c.binCounts[c.finestStage] {
		c.finestStage++
		c.starts[c.finestStage], c.binCounts[c.finestStage] = slices.Clone(starts), binCount
		childCounts := make([]int, c.binCounts[c.finestStage-1])
		for _, parentBin := range c.mapBins(c.finestStage, c.finestStage-1) {
			childCounts[parentBin]++
		}
		c.childCounts[c.finestStage-1] = childCounts
	}
}

// splitCategories gives the most frequent categories their own bins, and the rest one bin.
func (c *binnedColumn) splitCategories(minimumMass float64) {
	slices.SortStableFunc(c.order, func(a, b byte) int { return cmp.Compare(c.base[b], c.base[a]) })
	starts := []int{0, 1}
	for _, binCount := range categoryBinCounts {
		for len(starts) < min(binCount, len(c.order)) && c.base[c.order[len(starts)-1]] > minimumMass &&
			c.sumMass(len(starts), len(c.order)) > minimumMass {
			starts = append(starts, len(starts))
		}
		c.addStage(append(starts, len(c.order)))
	}
}

// splitNumbers repeatedly makes the split that most reduces the variance of the levels' positions.
func (c *binnedColumn) splitNumbers(minimumMass float64) {
	levelCount := len(c.base) - 1
	positions := computePositions(c.base[:levelCount])
	c.hasMissingBin = c.base[levelCount] > minimumMass
	starts := []int{0, levelCount}
	for _, binCount := range numericBinCounts {
		for len(starts) <= binCount {
			split := findBestSplit(c.base, positions, starts, minimumMass)
			if split == 0 {
				break
			}
			starts = append(starts, split)
			slices.Sort(starts)
		}
		if c.hasMissingBin {
			c.addStage(append(starts, len(c.base)))
		} else if binCount > 1 {
			c.addStage(append(slices.Clone(starts[:len(starts)-1]), len(c.base)))
		}
	}
}

// computePositions adds each level's quantile to a multiple of its position in the 1% to 99% range.
// Quantiles alone would merge the tails, which is where abnormal results are.
func computePositions(masses []float64) []float64 {
	total := 0.0
	for _, mass := range masses {
		total += mass
	}
	positions := make([]float64, len(masses))
	cumulative := 0.0
	low := 0
	high := 0
	for level, mass := range masses {
		positions[level] = (cumulative + mass/2) / total
		cumulative += mass
		if cumulative < 0.01*total {
			low = level + 1
		}
		if cumulative < 0.99*total {
			high = level + 1
		}
	}
	for level := range positions {
		positions[level] += 4 * min(1.25, max(-0.25, float64(level-low)/float64(high-low+1)))
	}
	return positions
}

// findBestSplit returns the first level of the best new bin, or 0 if no bin can be split.
func findBestSplit(masses, positions []float64, starts []int, minimumMass float64) int {
	bestSplit := 0
	bestGain := 0.0
	for bin := range len(starts) - 1 {
		var mass, moment, leftMass, leftMoment float64
		for level := starts[bin]; level < starts[bin+1]; level++ {
			mass += masses[level]
			moment += masses[level] * positions[level]
		}
		for level := starts[bin]; level < starts[bin+1]-1; level++ {
			leftMass += masses[level]
			leftMoment += masses[level] * positions[level]
			rightMass := mass - leftMass
			distance := leftMoment/leftMass - (moment-leftMoment)/rightMass
			gain := leftMass * rightMass / mass * distance * distance
			if min(leftMass, rightMass) >= minimumMass && gain > bestGain {
				bestSplit = level + 1
				bestGain = gain
			}
		}
	}
	return bestSplit
}

// sumMass returns the probability of the codes order[start:end].
func (c *binnedColumn) sumMass(start, end int) (mass float64) {
	for _, code := range c.order[start:end] {
		mass += c.base[code]
	}
	return mass
}

// computeBinMasses returns the probability of each bin of stage.
func (c *binnedColumn) computeBinMasses(stage int) []float64 {
	starts := c.starts[stage]
	masses := make([]float64, len(starts)-1)
	for bin := range masses {
		masses[bin] = c.sumMass(starts[bin], starts[bin+1])
	}
	return masses
}

// mapBins returns the bin of coarseStage that contains each bin of fineStage.
func (c *binnedColumn) mapBins(fineStage, coarseStage int) []byte {
	coarseBins := make([]byte, c.binCounts[fineStage])
	coarseBin := 0
	for bin := range coarseBins {
		if c.starts[fineStage][bin] == c.starts[coarseStage][coarseBin+1] {
			coarseBin++
		}
		coarseBins[bin] = byte(coarseBin)
	}
	return coarseBins
}

// mapCodes returns the bin of the finest stage that contains each code.
func (c *binnedColumn) mapCodes() []byte {
	bins := make([]byte, len(c.order))
	starts := c.starts[c.finestStage]
	for bin := range len(starts) - 1 {
		for _, code := range c.order[starts[bin]:starts[bin+1]] {
			bins[code] = byte(bin)
		}
	}
	return bins
}

// translateBytes returns mapping[value] for each of values.
func translateBytes(values, mapping []byte) []byte {
	translated := make([]byte, len(values))
	for index, value := range values {
		translated[index] = mapping[value]
	}
	return translated
}
