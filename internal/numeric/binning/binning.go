// Package binning groups a column's codes into a few bins that follow a histogram.
package binning

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
)

// Histogram holds the non-negative mass of each code.
type Histogram [256]float64

// Bins maps each code of one column to a bin. A numeric column's bins are consecutive intervals.
// The last bin holds only the missing code.
type Bins struct {
	OfCode [256]byte `json:"of_code"`
	Count  int       `json:"count"`
}

// Hierarchy is a sequence of splits of one column, so the Bins that it yields are nested.
type Hierarchy struct {
	// order lists the levels: increasing for numbers, most frequent first for categories.
	order []byte
	// cuts holds positions in order, most important first.
	cuts []int
}

// NewHierarchy splits the levels into at most maxBinCount bins of at least minMass each.
func NewHierarchy(column *schema.Column, histogram *Histogram, maxBinCount int, minMass float64) Hierarchy {
	masses := histogram[:column.LevelCount()]
	h := Hierarchy{order: make([]byte, len(masses))}
	for level := range h.order {
		h.order[level] = byte(level)
	}
	if column.IsNumeric() {
		h.cuts = splitLevels(masses, maxBinCount, minMass)
		return h
	}
	slices.SortStableFunc(h.order, func(a, b byte) int { return cmp.Compare(masses[b], masses[a]) })
	for cut := 1; cut < min(maxBinCount, len(masses)) && masses[h.order[cut-1]] >= minMass; cut++ {
		h.cuts = append(h.cuts, cut)
	}
	return h
}

// SelectBins returns at most maxBinCount bins of levels, followed by the missing bin.
func (h Hierarchy) SelectBins(maxBinCount int) Bins {
	var isCut [256]bool
	for _, cut := range h.cuts[:min(len(h.cuts), maxBinCount-1)] {
		isCut[cut] = true
	}
	var bins Bins
	bin := 0
	for position, level := range h.order {
		if isCut[position] {
			bin++
		}
		bins.OfCode[level] = byte(bin)
	}
	bins.OfCode[len(h.order)] = byte(bin + 1)
	bins.Count = bin + 2
	return bins
}

// moments holds prefix sums over the levels of mass, and of mass times coordinate.
type moments struct{ mass, sum [257]float64 }

// split is the best cut of the levels in [start, end).
type split struct {
	start, cut, end int
	gain            float64
}

// splitLevels cuts greedily by variance reduction. A level's coordinate is its rank plus its
// position within the central 98% of the mass: ranks alone would hide a long tail in one bin.
func splitLevels(masses []float64, maxBinCount int, minMass float64) []int {
	var m moments
	var total, sum float64
	for level, mass := range masses {
		total += mass
		m.mass[level+1] = total
	}
	cumulative := m.mass[1 : len(masses)+1]
	if total <= 0 {
		return nil
	}
	low, _ := slices.BinarySearch(cumulative, 0.01*total)
	high, _ := slices.BinarySearch(cumulative, 0.99*total)
	for level, mass := range masses {
		// These branches are predictable, and cheaper than min and max.
		position := float64(level-low) / float64(high-low+1)
		if position < -0.25 {
			position = -0.25
		} else if position > 1.25 {
			position = 1.25
		}
		sum += mass * (position + (m.mass[level]+mass/2)/total)
		m.sum[level+1] = sum
	}
	minMass = max(minMass, 1e-9*total)
	cuts := make([]int, 0, maxBinCount)
	splits := append(make([]split, 0, maxBinCount), m.findSplit(0, len(masses), minMass))
	for len(splits) < maxBinCount {
		bestIndex := 0
		for index := range splits {
			if splits[index].gain > splits[bestIndex].gain {
				bestIndex = index
			}
		}
		best := splits[bestIndex]
		if best.gain == 0 {
			break
		}
		if cuts = append(cuts, best.cut); len(cuts)+1 == maxBinCount {
			break
		}
		splits[bestIndex] = m.findSplit(best.start, best.cut, minMass)
		splits = append(splits, m.findSplit(best.cut, best.end, minMass))
	}
	return cuts
}

func (m *moments) findSplit(start, end int, minMass float64) split {
	best := split{start: start, end: end}
	masses, sums := m.mass[:end], m.sum[:end]
	startMass, endMass, startSum, endSum := m.mass[start], m.mass[end], m.sum[start], m.sum[end]
	// Gains are not negative, so their bits have their order, and comparing those needs no branch.
	var bestBits uint64
	bestCut := 0
	for cut := uint(start + 1); cut < uint(len(masses)); cut++ {
		left, right := masses[cut]-startMass, endMass-masses[cut]
		if left < minMass || right < minMass {
			continue
		}
		difference := (sums[cut]-startSum)*right - (endSum-sums[cut])*left
		gainBits := math.Float64bits(difference * difference / (left * right * (left + right)))
		if gainBits > bestBits {
			bestCut = int(cut)
		}
		bestBits = max(bestBits, gainBits)
	}
	best.cut, best.gain = bestCut, math.Float64frombits(bestBits)
	return best
}
