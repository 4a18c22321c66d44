package sampler

import (
	"fmt"
	"math"
	"slices"
)

const (
	// sumUnit is the summand that raises the value of a sum variable by 1.
	sumUnit = 32
	// The sums of up to sumLaneCount variables share a uint64, so one lookup of a parent serves them all.
	sumLaneCount = 4
	sumLaneBias  = 0x8000_8000_8000_8000
	// sumChunkSize keeps the partial sums in the first-level cache.
	sumChunkSize = 1024
)

// clampTable converts a biased sum over sumUnit to a value. A branch would be mispredicted.
type clampTable [1 << 16 / sumUnit]byte

// boundSum returns the largest magnitude of a partial sum.
func (v *Variable) boundSum() (bound int) {
	for _, summands := range v.Summands {
		largest := 0
		for _, summand := range summands {
			largest = max(largest, int(summand), -int(summand))
		}
		bound += largest
	}
	return bound
}

func (v *Variable) validateSum() error {
	if len(v.Summands) != len(v.Parents) || v.ValueCount < 1 || v.ValueCount > 256 {
		return fmt.Errorf("has %d values, %d parents and summands for %d; expected 1 to 256 values and equal counts",
			v.ValueCount, len(v.Parents), len(v.Summands))
	}
	if v.boundSum() > math.MaxInt16 {
		return fmt.Errorf("has sums up to %d; expected at most %d", v.boundSum(), math.MaxInt16)
	}
	return nil
}

// listReadySums returns the sum variable at index, and the next ones whose parents all precede it.
func (n Network) listReadySums(index int, isComputed []bool) (group []int) {
	for next := index; next < len(n) && len(group) < sumLaneCount; next++ {
		if len(n[next].Summands) > 0 && !isComputed[next] && slices.Max(n[next].Parents) < index {
			group = append(group, next)
			isComputed[next] = true
		}
	}
	return group
}

// computeSums fills the values of a group of sum variables.
func (n Network) computeSums(group []int, getValues func(variable int) []byte) {
	var parents []int
	for _, variable := range group {
		parents = append(parents, n[variable].Parents...)
	}
	slices.Sort(parents)
	parents = slices.Compact(parents)
	// One pass over the rows adds four parents, so the last pass is padded with zero summands.
	tables := make([][4][256]uint64, (len(parents)+3)/4)
	for lane, variable := range group {
		for position, summands := range n[variable].Summands {
			parent, _ := slices.BinarySearch(parents, n[variable].Parents[position])
			for value, summand := range summands[:min(len(summands), 256)] {
				tables[parent/4][parent%4][value] += uint64(summand) << (16 * lane)
			}
		}
	}
	clamps := make([]clampTable, len(group))
	for lane, variable := range group {
		for step := range len(clamps[lane]) / 2 {
			clamps[lane][len(clamps[lane])/2+step] = byte(min(step, n[variable].ValueCount-1))
		}
	}
	var buffer [sumChunkSize]uint64
	rowCount := len(getValues(group[0]))
	for start := 0; start < rowCount; start += sumChunkSize {
		sums := buffer[:min(sumChunkSize, rowCount-start)]
		clear(sums)
		getParent := func(parent int) []byte { return getValues(parents[min(parent, len(parents)-1)])[start:] }
		for pass := range tables {
			addSummands(
				sums,
				&tables[pass],
				getParent(4*pass),
				getParent(4*pass+1),
				getParent(4*pass+2),
				getParent(4*pass+3),
			)
		}
		for lane, variable := range group {
			extractLane(getValues(variable)[start:], sums, lane, &clamps[lane])
		}
	}
}

func addSummands(sums []uint64, tables *[4][256]uint64, first, second, third, fourth []byte) {
	first = first[:len(sums)]
	second = second[:len(sums)]
	third = third[:len(sums)]
	fourth = fourth[:len(sums)]
	for row := range sums {
		sums[row] += tables[0][first[row]] + tables[1][second[row]] + tables[2][third[row]] + tables[3][fourth[row]]
	}
}

// extractLane adds sumLaneBias, which makes every lane non-negative and so cancels the borrows between lanes.
func extractLane(values []byte, sums []uint64, lane int, clamp *clampTable) {
	values = values[:len(sums)]
	shift := uint(16*lane) & 63
	for row, sum := range sums {
		values[row] = clamp[uint16((sum+sumLaneBias)>>shift)/sumUnit]
	}
}
