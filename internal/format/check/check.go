// Package check defines how screening statistics become scores, and how their thresholds are
// calibrated. The screens and the ledger share it.
package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// MaxStatistic bounds every statistic.
const MaxStatistic = 1e9

// Check describes one statistic of a batch. A larger value is more suspicious.
type Check struct {
	Name string `json:"name"`
	// Advice tells an honest publisher what a failure means and what to do.
	Advice string `json:"advice"`
	// Floor is the lowest threshold.
	Floor float64 `json:"floor"`
	// Factor multiplies the (c+1)-th largest value among the sites' calibration batches to give
	// the threshold. Zero fixes the threshold at Floor.
	Factor float64 `json:"factor"`
	// Ceiling is the highest threshold, which crude poison exceeds. It holds even if most of every
	// calibration panel is wrong. It is MaxStatistic for a ratio that an honest table can make arbitrarily
	// large. Zero marks a fixed threshold, or a check from before cluster version 4.
	Ceiling float64 `json:"ceiling,omitempty" since:"4"`
	// IsWindow marks an inspection check over a generator's recent batches. Once it fails, the
	// ledger rejects every later batch of that generator.
	IsWindow bool `json:"is_window,omitempty"`
}

// GetMaxThreshold returns the threshold that no calibration exceeds.
func (c Check) GetMaxThreshold() float64 { return cmp.Or(c.Ceiling, MaxStatistic) }

// Statistics holds one value in [0, MaxStatistic] for each check, in the checks' order.
type Statistics []float64

// Validate refuses a wrong length and any value that is NaN or out of range.
func (s Statistics) Validate(checks []Check) error {
	if len(s) != len(checks) {
		return fmt.Errorf("got %d statistics; expected %d", len(s), len(checks))
	}
	if index := slices.IndexFunc(s, isOutOfRange); index >= 0 {
		return fmt.Errorf("statistic %q is %g; expected 0 to %g", checks[index].Name, s[index], MaxStatistic)
	}
	return nil
}

// ValidateCount is Validate for checkCount checks whose names are not known.
func (s Statistics) ValidateCount(checkCount int) error {
	if len(s) == checkCount && !slices.ContainsFunc(s, isOutOfRange) {
		return nil
	}
	return s.Validate(make([]Check, checkCount))
}

func isOutOfRange(value float64) bool { return math.IsNaN(value) || value < 0 || value > MaxStatistic }

// MakeZeros returns new statistics of the same length, which raise no threshold.
func (s Statistics) MakeZeros() Statistics { return make(Statistics, len(s)) }

// ComputeScore returns the largest ratio of a statistic to its threshold, and the index of that
// check. A score of 1 or less passes.
func (s Statistics) ComputeScore(thresholds []float64) (score float64, checkIndex int) {
	for index, value := range s {
		if ratio := value / thresholds[index]; ratio > score {
			score = ratio
			checkIndex = index
		}
	}
	return score, checkIndex
}

// CalibrateThresholds derives thresholds from one Statistics per site. With more than
// 2*colluderCount sites, the order statistic that it uses lies within the honest sites' range.
// With fewer, it returns the floors.
//
// An honest site with faulty records can extend that range without bound, and colluders can make
// its value the order statistic. So no value counts as more than the threshold of the median site,
// or of the one below it if the colluders and a faulty site reach the median.
func CalibrateThresholds(checks []Check, sites []Statistics, colluderCount int) []float64 {
	thresholds := make([]float64, len(checks))
	for index, check := range checks {
		var values SortedValues[float64]
		for _, statistics := range sites {
			values.InsertValue(statistics[index])
		}
		thresholds[index] = check.ComputeThreshold(values, colluderCount)
	}
	return thresholds
}

// ComputeThreshold is CalibrateThresholds for one check.
func (c Check) ComputeThreshold(values SortedValues[float64], colluderCount int) float64 {
	if len(values) <= 2*colluderCount {
		return c.Floor
	}
	limitIndex, ceiling := (len(values)-1)/2, math.Inf(1)
	// A check without a ceiling keeps the rule by which old logs replay and old trails verify.
	if c.Ceiling > 0 {
		limitIndex = max(0, min(limitIndex, len(values)-2-colluderCount))
		ceiling = c.Ceiling
	}
	limit := max(c.Floor, c.Factor*values[limitIndex])
	return min(ceiling, max(c.Floor, c.Factor*min(values[len(values)-1-colluderCount], limit)))
}
