// Package binning groups a column's codes into a few bins that follow a histogram.
package binning

import (
	"cmp"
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
	for level, mass := range masses {
		m.mass[level+1] = m.mass[level] + mass
	}
	cumulative := m.mass[1 : len(masses)+1]
	total := m.mass[len(masses)]
	if total <= 0 {
		return nil
	}
	low, _ := slices.BinarySearch(cumulative, 0.01*total)
	high, _ := slices.BinarySearch(cumulative, 0.99*total)
	for level, mass := range masses {
		position := min(1.25, max(-0.25, float64(level-low)/float64(high-low+1)))
		m.sum[level+1] = m.sum[level] + mass*(position+(m.mass[level]+mass/2)/total)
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
		cuts = append(cuts, best.cut)
		splits[bestIndex] = m.findSplit(best.start, best.cut, minMass)
		splits = append(splits, m.findSplit(best.cut, best.end, minMass))
	}
	return cuts
}

func (m *moments) findSplit(start, end int, minMass float64) split {
	best := split{start: start, end: end}
	for cut := start + 1; cut < end; cut++ {
		left := m.mass[cut] - m.mass[start]
		right := m.mass[end] - m.mass[cut]
		if left < minMass || right < minMass {
			continue
		}
		difference := (m.sum[cut]-m.sum[start])*right - (m.sum[end]-m.sum[cut])*left
		if gain := difference * difference / (left * right * (left + right)); gain > best.gain {
			best.cut = cut
			best.gain = gain
		}
	}
	return best
}
