package table

import "math"

// plan sizes a fit. It depends only on released values.
type plan struct {
	roundCount, selectionsPerRound           int
	roundIterationCount, finalIterationCount int
	// sampleCount is the number of rows from which each round estimates the model's marginals.
	sampleCount int
	// cellLimit bounds the junction tree, and so the time of a fit and the size of a generator.
	cellLimit float64
}

// newPlan scales the work with signalToNoise: the row count over the noise of one histogram that
// has the budget of all rounds. Noisy data supports few marginals, so its fits are also cheap.
func newPlan(signalToNoise float64, columnCount int) plan {
	// The scale is 1 for 35,000 one-row patients at epsilon 1.
	scale := signalToNoise / 4530
	clamp := func(value, low, high float64) float64 { return min(max(value, low), high) }
	width := float64(columnCount)
	selectionCount := clamp(3.3*math.Sqrt(scale), 0.6, 8) * width
	// Fewer selections per round choose better, but each round scores every pair of columns.
	selectionsPerRound := max(1, math.Round(min(0.3, width/100)*width))
	return plan{
		roundCount:          int(math.Ceil(selectionCount / selectionsPerRound)),
		selectionsPerRound:  int(selectionsPerRound),
		roundIterationCount: int(clamp(45*scale, 20, 45)),
		finalIterationCount: int(clamp(300*scale, 100, 300)),
		sampleCount:         int(clamp(40_000*scale, 5000, 200_000)),
		cellLimit:           clamp(300_000*scale*math.Sqrt(scale), 10_000, 1_000_000),
	}
}
