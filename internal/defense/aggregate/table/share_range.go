package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// shareRange is a consensus distribution of one column's levels. Whatever replaces the votes of any
// colluderCount publishers, it stays proportional to weights between low and high.
type shareRange struct {
	shares, low, high []float64
	lowSum, highSum   float64
}

// newShareRange takes shares[publisher][column][code], and leaves out the missing code.
func newShareRange(votes [][]*Vote, shares [][][]float64, column, colluderCount int, members holderGroup) shareRange {
	var r shareRange
	values := make([]float64, len(shares))
	for level := range len(shares[0][column]) - 1 {
		for publisher := range values {
			values[publisher] = shares[publisher][column][level] + minShare
		}
		markAbstentions(votes, values, column, level)
		e := members.adjustEstimate(estimateCell(sortVotes(slices.Clone(values)), colluderCount), values)
		r.shares = append(r.shares, e.value)
		r.low = append(r.low, e.low)
		r.high = append(r.high, e.high)
	}
	floats.Scale(1/floats.Sum(r.shares), r.shares)
	r.lowSum = floats.Sum(r.low)
	r.highSum = floats.Sum(r.high)
	return r
}

// getRadius bounds the change of one level's share.
func (r *shareRange) getRadius(level int) float64 {
	return estimate{r.shares[level], r.low[level] / r.highSum, min(r.high[level]/r.lowSum, 1)}.getRadius()
}

// centerValues subtracts the mean over the levels from values, which may include the missing code.
func (r *shareRange) centerValues(values []float32) {
	mean := 0.0
	for level, share := range r.shares {
		mean += share * float64(values[level])
	}
	for code := range values {
		values[code] -= float32(mean)
	}
}

// boundMean bounds the magnitude of the mean of values, under every distribution in the range.
func (r *shareRange) boundMean(values []float32) float64 {
	var lowest, highest, largest float64
	for level, low := range r.low {
		value := float64(values[level])
		lowest += min(low*value, r.high[level]*value)
		highest += max(low*value, r.high[level]*value)
		largest = max(largest, math.Abs(value))
	}
	return min(max(highest, -lowest)/r.lowSum, largest)
}
