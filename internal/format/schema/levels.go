package schema

import "math"

// buildLevels spaces the levels evenly on the column's scale, then rounds each to the coarsest
// decimal digit that still separates it from its neighbors.
func (c *Column) buildLevels() []float64 {
	stepCount := float64(MaxLevelCount - 1)
	isLog := c.Scale == ScaleLog
	if c.Type == TypeInteger && c.Max-c.Min <= stepCount {
		stepCount = c.Max - c.Min
		isLog = false
	}
	computeLevel := func(step float64) float64 {
		if isLog {
			return math.Pow(c.Min, 1-step/stepCount) * math.Pow(c.Max, step/stepCount)
		}
		return c.Min + (c.Max-c.Min)*step/stepCount
	}
	levels := []float64{c.Min}
	for step := 1.0; step < stepCount; step++ {
		level := computeLevel(step)
		// The tolerance keeps a spacing of exactly one decimal unit from gaining a digit.
		exponent := int(math.Floor(math.Log10(level-computeLevel(step-1)) + 1e-9))
		if c.Type == TypeInteger {
			exponent = max(exponent, 0)
		}
		level = findRoundestNumber(level, (level-computeLevel(step-1))/2, exponent)
		if level > levels[len(levels)-1] && level < c.Max {
			levels = append(levels, level)
		}
	}
	return append(levels, c.Max)
}

// findRoundestNumber returns the roundest multiple of 10^exponent within tolerance of value, so
// that the values which laboratories report, such as 80 and 37.5, are levels themselves. Multiples
// of 5 or 10 are no more common than other integers, so a grid coarser than 1 stays even.
func findRoundestNumber(value, tolerance float64, exponent int) float64 {
	for _, multiplier := range []float64{10, 5} {
		rounded := roundToDecimal(value, multiplier, exponent)
		if exponent < 0 && math.Abs(rounded-value) < tolerance*1.000001 {
			return rounded
		}
	}
	return roundToDecimal(value, 1, exponent)
}

// roundToDecimal rounds value to a multiple of multiplier·10^exponent. The bias resolves ties identically
// on processors whose last bits differ.
func roundToDecimal(value, multiplier float64, exponent int) float64 {
	unitCount := multiplier * math.Floor(value/math.Pow10(exponent)/multiplier+0.500001)
	if exponent < 0 {
		return unitCount / math.Pow10(-exponent)
	}
	return unitCount * math.Pow10(exponent)
}
