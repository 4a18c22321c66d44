package table

import (
	"math"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
)

// Clipping noisy counts at zero would fill every empty tail, at every site alike, and on a log scale those rows would
// dominate the mean. So a tail continues the decay of the counts before it, unless a sum of its groups is significant.
// See journal/table-generator-tails.md.
const (
	// The log density's third differences, and its positive second differences, have Cauchy priors. These are their
	// scales times the column's variance in groups. A normal distribution on the column's scale costs nothing, and a
	// spike that stands clear of the noise little.
	thirdDifferenceScale, convexityScale = 0.35, 0.8
	// minExcessScore is the number of standard errors from which an interval has more rows than the fit gives it.
	minExcessScore = 3.2
	// relativeRoughness is the typical deviation of a group's true count from a smooth density, over that count.
	relativeRoughness                                   = 0.15
	maxRoundCount, maxExcessCount, solverIterationCount = 4, 8, 30
)

// noisyCount is an estimate of a number of rows, and its standard deviation.
type noisyCount struct{ value, sigma float64 }

// averageCounts weighs independent measurements of one count by inverse variance.
func averageCounts(counts ...noisyCount) noisyCount {
	var weightedSum, precision float64
	for _, count := range counts {
		weightedSum += count.value / (count.sigma * count.sigma)
		precision += 1 / (count.sigma * count.sigma)
	}
	return noisyCount{weightedSum / precision, 1 / math.Sqrt(precision)}
}

// intervalCount is a released count of the rows in the groups from start to end.
type intervalCount struct {
	start, end int
	noisyCount
}

// densityFit estimates the counts of a number's groups.
type densityFit struct {
	measurements []intervalCount
	// widths holds the number of levels in each group.
	widths []float64
	prior  meanPrior
	counts []float64
}

// fitDensity returns a positive count for each group. It starts with rows in all groups of occupiedTails.
func fitDensity(measurements, occupiedTails []intervalCount, widths []float64, prior meanPrior) []float64 {
	f := &densityFit{measurements, widths, prior, make([]float64, len(widths))}
	f.initializeCounts()
	for _, tail := range occupiedTails {
		f.addRows(tail)
	}
	// The solver cannot raise a count that is near zero, because its gradient vanishes there.
	for round := 0; round < maxRoundCount && (f.addExcesses() || round == 0); round++ {
		f.smoothCounts()
	}
	// Far from zero, a measurement has no bias, and smoothing has the same one at every site.
	for group, step := range f.linearizeLikelihood().solveStep(1 / (relativeRoughness * relativeRoughness)) {
		f.counts[group] *= max(1+step, 0.5)
	}
	return f.counts
}

// addExcesses fills the intervals that have significantly more rows than the counts, and reports whether there was one.
func (f *densityFit) addExcesses() bool {
	for addedCount := range maxExcessCount {
		excess, gain := f.findExcess()
		if gain < minExcessScore*minExcessScore/2 {
			return addedCount > 0
		}
		f.addRows(excess)
	}
	return true
}

func (f *densityFit) addRows(count intervalCount) {
	floats.AddConst(count.value/float64(count.end-count.start), f.counts[count.start:count.end])
}

// initializeCounts puts a bell curve on the most significant interval, and keeps each count that is clearly positive.
func (f *densityFit) initializeCounts() {
	const minScore, maxExponent = 4, 30
	peak, _ := f.findExcess()
	width := float64(peak.end - peak.start)
	for group := range f.counts {
		distance := (float64(group-peak.start) + 0.5 - width/2) / (width / 2)
		f.counts[group] = max(peak.value, peak.sigma) / width * math.Exp(-min(distance*distance, maxExponent))
	}
	for _, m := range f.measurements {
		if m.end == m.start+1 {
			if f.counts[m.start] = min(f.counts[m.start], max(m.value, m.sigma)); m.value > minScore*m.sigma {
				f.counts[m.start] = m.value
			}
		}
	}
}

// findExcess returns the interval in which evenly added rows raise the log posterior most, with their least-squares
// count, and that gain.
func (f *densityFit) findExcess() (best intervalCount, bestGain float64) {
	residuals := make([]float64, len(f.measurements))
	for index, m := range f.measurements {
		residuals[index] = m.value - floats.Sum(f.counts[m.start:m.end])
	}
	computePenalty := f.prior.newPenaltyFunction(f.counts)
	bestGain = math.Inf(-1)
	for start := range f.counts {
		for end := start + 1; end <= len(f.counts); end++ {
			sum, precision := 0.0, 0.0
			for index, m := range f.measurements {
				overlap := float64(max(min(end, m.end)-max(start, m.start), 0)) / float64(end-start)
				sum += overlap * residuals[index] / (m.sigma * m.sigma)
				precision += overlap * overlap / (m.sigma * m.sigma)
			}
			excess := intervalCount{start, end, noisyCount{sum / precision, 1 / math.Sqrt(precision)}}
			if gain := sum*math.Abs(sum)/precision/2 - computePenalty(excess); gain > bestGain {
				best, bestGain = excess, gain
			}
		}
	}
	return best, bestGain
}

// smoothCounts moves the counts to the nearest mode of their posterior, by damped Gauss-Newton steps in their logarithms.
func (f *densityFit) smoothCounts() {
	const damping, minLogDensity = 0.01, -200
	logDensities := make([]float64, len(f.counts))
	for group, count := range f.counts {
		logDensities[group] = math.Log(count / f.widths[group])
	}
	// This is the standard deviation, in groups, of a bell curve that is as concentrated as the counts.
	spread := math.Pow(floats.Sum(f.counts)/floats.Norm(f.counts, 2), 2) / (2 * math.SqrtPi)
	for range solverIterationCount {
		problem := f.linearizeLikelihood()
		f.prior.addGradient(problem.gradient, f.counts)
		for group, slope := range problem.gradient {
			problem.addSquare(group, []float64{1}, 0, max(slope, 0))
		}
		addPrior := func(stencil []float64, scale float64, isOneSided bool) {
			for start := range len(logDensities) - len(stencil) + 1 {
				if difference := floats.Dot(
					stencil,
					logDensities[start:][:len(stencil)],
				); difference > 0 ||
					!isOneSided {
					problem.addSquare(start, stencil, difference, 2/(scale*scale+difference*difference))
				}
			}
		}
		addPrior([]float64{-1, 3, -3, 1}, thirdDifferenceScale/(spread*spread), false)
		addPrior([]float64{1, -2, 1}, convexityScale/(spread*spread), true)
		for group, step := range problem.solveStep(damping) {
			logDensities[group] = max(logDensities[group]+min(max(step, -1), 1), minLogDensity)
			f.counts[group] = f.widths[group] * math.Exp(logDensities[group])
		}
	}
}

// leastSquares is a quadratic function of the changes in the counts' logarithms.
type leastSquares struct{ hessian, gradient []float64 }

func (f *densityFit) linearizeLikelihood() leastSquares {
	problem := leastSquares{make([]float64, len(f.counts)*len(f.counts)), make([]float64, len(f.counts))}
	for _, m := range f.measurements {
		counts := f.counts[m.start:m.end]
		problem.addSquare(m.start, counts, floats.Sum(counts)-m.value, 1/(m.sigma*m.sigma))
	}
	return problem
}

// addSquare adds a residual that has the given slopes in the groups from start on.
func (p leastSquares) addSquare(start int, slopes []float64, residual, weight float64) {
	for row, slope := range slopes {
		p.gradient[start+row] += weight * residual * slope
		floats.AddScaled(p.hessian[(start+row)*len(p.gradient)+start:][:len(slopes)], weight*slope, slopes)
	}
}

// solveStep adds ridge to the diagonal, and returns the minimum, or nil if rounding hides it.
func (p leastSquares) solveStep(ridge float64) []float64 {
	size := len(p.gradient)
	for group := range size {
		p.addSquare(group, []float64{1}, 0, ridge)
	}
	var cholesky mat.Cholesky
	step := make([]float64, size)
	if !cholesky.Factorize(mat.NewSymDense(size, p.hessian)) ||
		cholesky.SolveVecTo(mat.NewVecDense(size, step), mat.NewVecDense(size, p.gradient)) != nil {
		return nil
	}
	floats.Scale(-1, step)
	return step
}
