package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

const (
	// The floors, in units of the noise, keep every group possible, and both missing and observed cells.
	categoryCountFloor, numberCountFloor, missingCountFloor = 0.02, 1e-6, 0.005
	// slopeCountPadding, in the same units, limits the slope within a group beside an empty one.
	slopeCountPadding = 0.005
)

// sumCounts takes counts that each have the noise sigma.
func sumCounts(counts []float64, sigma float64) noisyCount {
	return noisyCount{floats.Sum(counts), sigma * math.Sqrt(float64(len(counts)))}
}

// listWidths returns the number of codes in each group.
func (h *histogram) listWidths() (widths []float64) {
	for group, end := range h.starts[1:] {
		widths = append(widths, float64(end-h.starts[group]))
	}
	return widths
}

// listMeasurements returns all released counts of a number's levels, and their best count of missing cells.
func (h *histogram) listMeasurements() (levels []intervalCount, missing noisyCount) {
	all := slices.Clone(h.intervals)
	for group, value := range h.groups.Values {
		all = append(all, intervalCount{group, group + 1, noisyCount{value, h.groups.Sigma}})
		if h.codes.Values != nil {
			codes := h.codes.Values[h.starts[group]:h.starts[group+1]]
			all = append(all, intervalCount{group, group + 1, sumCounts(codes, h.codes.Sigma)})
		}
	}
	var missingCounts []noisyCount
	for _, m := range all {
		if m.end < len(h.groups.Values) {
			levels = append(levels, m)
		} else {
			missingCounts = append(missingCounts, m.noisyCount)
		}
	}
	return levels, averageCounts(missingCounts...)
}

// fitLevelCounts returns the count of each group of a number but that of the missing code.
func (h *histogram) fitLevelCounts(total noisyCount) []float64 {
	size := len(h.groups.Values) - 1
	levels, missing := h.listMeasurements()
	observed := intervalCount{0, size, noisyCount{total.value - missing.value, math.Hypot(total.sigma, missing.sigma)}}
	return fitDensity(append(levels, observed), h.occupiedTails, h.listWidths()[:size], h.prior)
}

// estimateNumberCounts returns the count of each group of a number. They sum to total.
func (h *histogram) estimateNumberCounts(total noisyCount) []float64 {
	_, measured := h.listMeasurements()
	counts, sigma := h.fitLevelCounts(total), measured.sigma
	floats.AddConst(numberCountFloor*sigma, counts)
	// Many columns are never missing, or always, and clipping alone would give each 0.4 sigma of the other kind.
	shrinkCount := func(count float64) float64 {
		return math.Pow(max(count, 0), 3)/(count*count+sigma*sigma) + missingCountFloor*sigma
	}
	missing := measured.value
	if missing < total.value/2 {
		missing = min(shrinkCount(missing), total.value/2)
	} else {
		missing = total.value - min(shrinkCount(total.value-missing), total.value/2)
	}
	floats.Scale((total.value-missing)/floats.Sum(counts), counts)
	return append(counts, missing)
}

// estimateProbabilities returns the probability of each code.
func (h *histogram) estimateProbabilities(total noisyCount, isNumeric bool) []float64 {
	counts, widths, sigma := slices.Clone(h.groups.Values), h.listWidths(), h.groups.Sigma
	if isNumeric {
		counts = h.estimateNumberCounts(total)
	} else {
		shrinkSmallCounts(counts, sigma)
		projectToSimplex(counts, total.value)
		floats.AddConst(categoryCountFloor*sigma, counts)
	}
	computeLogDensity := func(group int) float64 { return math.Log((counts[group] + slopeCountPadding*sigma) / widths[group]) }

	probabilities := make([]float64, h.starts[len(counts)])
	for group, count := range counts {
		codeCounts := probabilities[h.starts[group]:h.starts[group+1]]
		codeCounts[0] = count
		if len(codeCounts) > 1 {
			// The last group is the missing code, which is no neighbor of any level.
			previous := max(group-1, 0)
			next := min(group+1, len(counts)-2)
			slope := (computeLogDensity(next) - computeLogDensity(previous)) / float64(next-previous)
			distributeCount(codeCounts, count, slope, h.codes.Values[h.starts[group]:h.starts[group+1]], h.codes.Sigma)
		}
	}
	floats.Scale(1/floats.Sum(probabilities), probabilities)
	return probabilities
}

// shrinkSmallCounts replaces counts that are comparable to the noise with their posterior medians.
// The prior is a distribution on a grid, which expectation-maximization fits to those counts.
func shrinkSmallCounts(counts []float64, sigma float64) {
	const gridSize, stepsPerSigma, iterationCount = 48, 6, 20
	prior := slices.Repeat([]float64{1}, gridSize)
	posterior := make([]float64, gridSize)
	prior[0] = stepsPerSigma // Many categories of a shared schema do not occur at a given site.
	noisyCounts := slices.Clone(counts)
	for range iterationCount {
		nextPrior := slices.Repeat([]float64{3.0 / gridSize}, gridSize)
		nextPrior[0] = 1
		for index, count := range noisyCounts {
			if count > 5*sigma {
				continue
			}
			for step := range posterior {
				distance := max(count/sigma, -5) - float64(step)/stepsPerSigma
				posterior[step] = prior[step] * math.Exp(-distance*distance/2)
			}
			floats.Scale(1/floats.Sum(posterior), posterior)
			floats.Add(nextPrior, posterior)
			median, _ := slices.BinarySearch(floats.CumSum(posterior, posterior), 0.5)
			counts[index] = float64(median) / stepsPerSigma * sigma
		}
		prior = nextPrior
	}
}

// distributeCount divides total among the codes of one group. It starts from an exponential
// trend with the given slope across the group, and moves toward noisyCounts only as far as they
// differ from that trend by more than noise would.
func distributeCount(counts []float64, total, slope float64, noisyCounts []float64, sigma float64) {
	size := float64(len(counts))
	variance := sigma * sigma
	for index := range counts {
		counts[index] = math.Exp(slope * float64(index) / size)
	}
	floats.Scale(total/floats.Sum(counts), counts)
	deviations := floats.SubTo(make([]float64, len(counts)), noisyCounts, counts)
	floats.AddConst(-floats.Sum(deviations)/size, deviations)
	jamesSteinWeight := max(0, 1-(size+1)*variance/floats.Dot(deviations, deviations))
	// No true deviation can exceed the group's total, so a larger one is noise.
	weightLimit := total * total / (total*total + size*variance)
	floats.AddScaled(counts, min(jamesSteinWeight, weightLimit), deviations)
	projectToSimplex(counts, total)
}

// projectToSimplex moves values to the nearest nonnegative vector that sums to total.
func projectToSimplex(values []float64, total float64) {
	sorted := slices.Sorted(slices.Values(values))
	slices.Reverse(sorted)
	var sum, shift float64
	for index, value := range sorted {
		sum += value
		if candidate := (sum - total) / float64(index+1); value >= candidate {
			shift = candidate
		}
	}
	for index, value := range values {
		values[index] = max(0, value-shift)
	}
}
