package scheduler

import (
	"slices"
	"time"
)

// LatencyWindow holds the most recent latencies. The zero value is empty.
type LatencyWindow struct {
	samples    [256]time.Duration
	totalCount int
}

// AddSample records latency, in place of the oldest sample if the window is full.
func (w *LatencyWindow) AddSample(latency time.Duration) {
	w.samples[w.totalCount%len(w.samples)] = latency
	w.totalCount++
}

// GetSampleCount returns the number of samples in the window.
func (w *LatencyWindow) GetSampleCount() int { return min(w.totalCount, len(w.samples)) }

// GetQuantile returns the sample at a quantile from 0 to 1, or zero if the window is empty.
func (w *LatencyWindow) GetQuantile(quantile float64) time.Duration {
	sorted := slices.Sorted(slices.Values(w.samples[:max(1, w.GetSampleCount())]))
	return sorted[min(len(sorted)-1, int(quantile*float64(len(sorted))))]
}
