package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
)

const (
	// The floors, in units of the noise, keep every group possible.
	categoryCountFloor, numberCountFloor = 0.02, 0.005
	// A number's smoothed count is halved if it and the sum within tailWindowRadius groups have at most this
	// ratio to their noise.
	halvedSignalToNoise = 0.7
	tailWindowRadius    = 4
	// curvatureScale is the typical second difference of a log density over adjacent groups.
	curvatureScale          = 0.6
	smoothingIterationCount = 40
)

// estimateProbabilities returns the probability of each code.
func (h *histogram) estimateProbabilities(rowCount float64, isNumeric bool) []float64 {
	counts := slices.Clone(h.groups.Values)
	sigma := h.groups.Sigma
	widths := make([]float64, len(counts))
	for group := range counts {
		start := h.starts[group]
		end := h.starts[group+1]
		widths[group] = float64(end - start)
		if h.codes.Values != nil {
			weight := sigma * sigma / (sigma*sigma + h.codes.Sigma*h.codes.Sigma*widths[group])
			counts[group] += weight * (floats.Sum(h.codes.Values[start:end]) - counts[group])
		}
	}
	if missing := len(counts) - 1; isNumeric {
		smoothCounts(counts[:missing], widths, sigma)
		shrinkTails(counts, rowCount, sigma)
	} else {
		shrinkSmallCounts(counts, sigma)
		projectToSimplex(counts, rowCount)
		floats.AddConst(categoryCountFloor*sigma, counts)
	}

	probabilities := make([]float64, h.starts[len(counts)])
	for group, count := range counts {
		codeCounts := probabilities[h.starts[group]:h.starts[group+1]]
		codeCounts[0] = count
		if len(codeCounts) > 1 {
			// The last group is the missing code, which is no neighbor of any level.
			previous := max(group-1, 0)
			next := min(group+1, len(counts)-2)
			slope := math.Log(counts[next]/widths[next]*widths[previous]/counts[previous]) / float64(next-previous)
			distributeCount(codeCounts, count, slope, h.codes.Values[h.starts[group]:h.starts[group+1]], h.codes.Sigma)
		}
	}
	floats.Scale(1/floats.Sum(probabilities), probabilities)
	return probabilities
}

// smoothCounts replaces noisy counts of adjacent intervals with their most probable values, if
// second differences of the log density have a Cauchy prior. That prior removes noise from the
// tails, yet keeps any spike that stands clear of the noise. The solver is damped Gauss-Newton.
func smoothCounts(counts, widths []float64, sigma float64) {
	size := len(counts)
	if size < 3 {
		return
	}
	logDensities := make([]float64, size)
	for index, count := range counts {
		logDensities[index] = math.Log(max(count, sigma) / widths[index])
	}
	stencil := [3]float64{1, -2, 1}
	for range smoothingIterationCount {
		hessian := mat.NewSymBandDense(size, 2, nil)
		gradient := make([]float64, size)
		for index, count := range counts {
			fitted := widths[index] * math.Exp(logDensities[index]) / sigma
			gradient[index] = (fitted - count/sigma) * fitted
			hessian.SetSymBand(index, index, fitted*fitted+max(gradient[index], 0)+0.01)
		}
		for first := range size - 2 {
			curvature := floats.Dot(stencil[:], logDensities[first:first+3])
			weight := 2 / (curvatureScale*curvatureScale + curvature*curvature)
			for row, coefficient := range stencil {
				gradient[first+row] += weight * coefficient * curvature
				for column := row; column < len(stencil); column++ {
					hessian.SetSymBand(
						first+row,
						first+column,
						hessian.At(first+row, first+column)+weight*coefficient*stencil[column],
					)
				}
			}
		}
		var cholesky mat.BandCholesky
		var step mat.VecDense
		if !cholesky.Factorize(hessian) || cholesky.SolveVecTo(&step, mat.NewVecDense(size, gradient)) != nil {
			break
		}
		for index := range logDensities {
			logDensities[index] -= step.AtVec(index) / max(1, step.Norm(math.Inf(1)))
		}
	}
	for index := range counts {
		counts[index] = widths[index] * math.Exp(logDensities[index])
	}
}

// shrinkTails makes the smoothed counts of a number, of which the last is that of missing cells, sum to about rowCount.
// Smoothing leaves a positive count in every empty group. Those rows would be impossible values, and would hide a
// trigger in the tail from the screen. See journal/table-generator-tails.md.
func shrinkTails(counts []float64, rowCount, sigma float64) {
	missing := len(counts) - 1
	smoothed := slices.Clone(counts[:missing])
	for group, count := range smoothed {
		// A wide, thin tail stands clear of the noise only in the sum of its groups.
		window := smoothed[max(group-tailWindowRadius, 0):min(group+tailWindowRadius+1, missing)]
		ratio := max(count, floats.Sum(window)/math.Sqrt(float64(len(window))), 0) / sigma
		counts[group] = max(count, 0) * ratio * ratio / (ratio*ratio + halvedSignalToNoise*halvedSignalToNoise)
	}
	counts[missing] = max(counts[missing], 0)
	// A projection would spread a deficit evenly, and so fill the tails again.
	if sum := floats.Sum(counts[:missing]); sum > 0 && sum < rowCount-counts[missing] {
		floats.Scale((rowCount-counts[missing])/sum, counts[:missing])
	}
	projectToSimplex(counts, rowCount)
	floats.AddConst(numberCountFloor*sigma, counts)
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
