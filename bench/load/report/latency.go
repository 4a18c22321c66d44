package report

import (
	"math"
	"slices"
	"strconv"
	"time"
)

// Number is a figure with two decimal places in JSON, where infinity and NaN are null.
type Number float64

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(n), 0) || math.IsNaN(float64(n)) {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(n)*100)/100, 'f', -1, 64), nil
}

func convertToMilliseconds(duration time.Duration) Number {
	if duration == infinity {
		return Number(math.Inf(1))
	}
	return Number(duration) / Number(time.Millisecond)
}

// Latency holds nearest-rank percentiles in milliseconds. They are zero without samples.
type Latency struct {
	P50         Number `json:"p50"`
	P90         Number `json:"p90"`
	P99         Number `json:"p99"`
	Max         Number `json:"max"`
	SampleCount int    `json:"count"`
}

func summarizeLatency(samples []time.Duration) Latency {
	if len(samples) == 0 {
		return Latency{}
	}
	slices.Sort(samples)
	getPercentile := func(percent int) Number { return convertToMilliseconds(samples[(len(samples)*percent+99)/100-1]) }
	return Latency{getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100), len(samples)}
}
