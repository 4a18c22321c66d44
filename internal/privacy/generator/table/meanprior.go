package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// meanOffsetPosition is the position, in a column's range on a log scale, below which meanPrior is nearly flat.
const meanOffsetPosition = 1.0 / 3

// meanPrior gives a number's density a probability in inverse proportion to its mean magnitude plus an offset. Noise
// at the top of a wide range multiplies the mean, and noise at the bottom barely changes it, so without this prior all
// sites would overestimate it. See journal/table-generator-tails.md.
type meanPrior struct {
	// magnitudes holds the absolute value of each group's middle level, plus the offset.
	magnitudes []float64
}

// newMeanPrior takes starts in the layout of histogram.starts.
func newMeanPrior(levels []float64, starts []int) meanPrior {
	magnitudes := make([]float64, len(starts)-2)
	for group := range magnitudes {
		magnitudes[group] = math.Abs(levels[(starts[group]+starts[group+1]-1)/2])
	}
	offset := 1.0
	positive := slices.DeleteFunc(slices.Clone(magnitudes), func(magnitude float64) bool { return magnitude == 0 })
	if len(positive) > 0 {
		low, high := slices.Min(positive), slices.Max(positive)
		offset = math.Pow(low, 1-meanOffsetPosition) * math.Pow(high, meanOffsetPosition)
	}
	floats.AddConst(offset, magnitudes)
	return meanPrior{magnitudes}
}

// newPenaltyFunction returns how far the log prior falls if the rows of an interval are added to counts. It is never
// negative, because a lower mean is no evidence of rows.
func (p meanPrior) newPenaltyFunction(counts []float64) func(added intervalCount) float64 {
	total, sum := floats.Sum(counts), floats.Dot(counts, p.magnitudes)
	mean := floats.Min(p.magnitudes)
	if total > 0 {
		mean = sum / total
	}
	return func(added intervalCount) float64 {
		count := max(added.value, added.sigma)
		magnitude := floats.Sum(p.magnitudes[added.start:added.end]) / float64(added.end-added.start)
		return math.Log(max((sum+count*magnitude)/(total+count)/mean, 1))
	}
}

// addGradient adds the slopes of the negative log prior in the logarithms of counts.
func (p meanPrior) addGradient(gradient, counts []float64) {
	total, sum := floats.Sum(counts), floats.Dot(counts, p.magnitudes)
	for group, count := range counts {
		gradient[group] += count * (p.magnitudes[group]/sum - 1/total)
	}
}
