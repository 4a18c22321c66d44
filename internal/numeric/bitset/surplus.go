package bitset

import "math"

const (
	// SurplusCount is the number of surpluses that MaximizeSurpluses maximizes at once.
	SurplusCount = 4
	// The low bits of a surplus hold the start and end of its range, which avoids unpredictable branches.
	indexBits, indexMask = 9, 1<<9 - 1
)

// SurplusWeights defines surpluses over packed sums. A sum has packed&RowMask rows, and
// packed>>HitShift*HitMultiplier>>32 hits. Each of those factors must fit in 32 bits, and each surplus in 40.
type SurplusWeights struct {
	OfRow                            [SurplusCount]int64
	OfHit                            int64
	RowMask, HitShift, HitMultiplier uint64
}

// Range is the indexes [Start, End).
type Range struct{ Start, End int }

// MaximizeSurpluses returns, for each surplus, the range for which that of prefixes[End]-prefixes[Start] is largest.
// It prefers the lowest End and then the highest Start. There are 1 to 512 prefixes.
func MaximizeSurpluses(prefixes []uint64, weights *SurplusWeights) (ranges [SurplusCount]Range) {
	var results [SurplusCount]int64
	if !maximizeSurplusesVector(&results, prefixes, weights) {
		for lane, rowWeight := range weights.OfRow {
			lowest := int64(math.MaxInt64)
			for index, packed := range prefixes {
				hitCount := packed >> (weights.HitShift % 64) * weights.HitMultiplier >> 32
				surplus := (weights.OfHit*int64(hitCount) + rowWeight*int64(packed&weights.RowMask)) << (2 * indexBits)
				lowest = min(lowest, surplus-int64(index))
				results[lane] = max(results[lane], surplus+int64(indexMask-index)<<indexBits-lowest)
			}
		}
	}
	for lane, result := range results {
		ranges[lane] = Range{int(result & indexMask), indexMask - int(result>>indexBits&indexMask)}
	}
	return ranges
}
