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
	// cellCost is the least error per cell, as a fraction of all rows, that justifies a marginal.
	cellCost float64
}

// newPlan scales the work with signalToNoise: the row count over the noise of one histogram that
// has the whole budget. Noisy data supports few marginals, so its fits are also cheap.
func newPlan(signalToNoise float64, columnCount int) plan {
	quality := signalToNoise / 6000
	clamp := func(value, low, high float64) float64 { return min(max(value, low), high) }
	selectionsPerColumn := clamp(tune("picks", 3)*math.Pow(quality, tune("pickexp", .5)), 0.6, tune("maxpicks", 8))
	selectionsPerRound := max(1, math.Round(tune("perround", .3)*float64(columnCount)))
	return plan{
		roundCount:          int(math.Ceil(selectionsPerColumn * float64(columnCount) / selectionsPerRound)),
		selectionsPerRound:  int(selectionsPerRound),
		roundIterationCount: int(tune("iters", 30)),
		finalIterationCount: int(tune("final", 300)),
		sampleCount:         int(clamp(tune("samples", 40000)*quality, 5000, 200_000)),
		cellLimit:           clamp(tune("cap", 2e5)*quality, 10_000, tune("maxcap", 1e6)),
		cellCost:            tune("cellcost", .0001),
	}
}
