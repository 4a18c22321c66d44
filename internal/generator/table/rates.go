package table

import (
	"math"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"

	"cirrus.example/cirrus/internal/dp"
)

// smoothClassRates denoises the counts of one feature axis by the label, in place.
//
// One column's class rate is flat, another's rises steadily, and a third's jumps between adjacent
// bins, so no fixed resolution or penalty suits them all. Each gets the amount of smoothing that
// its own noisy counts support.
func (m *model) smoothClassRates(feature axis, counts dp.Noisy) {
	column, classMasses := m.domain[feature.column], m.domain.computeBinMasses(m.domain.getFinestAxis(m.labelIndex))
	binRowCounts := column.computeBinMasses(feature.stage)
	floats.Scale(m.rowCount, binRowCounts)
	binStride, classStride := len(classMasses), 1
	if m.labelIndex < feature.column {
		binStride, classStride = 1, len(binRowCounts)
	}
	totals := make([]float64, len(binRowCounts))
	for cell, count := range counts.Values {
		totals[cell/binStride%len(totals)] += count
	}
	for class, mass := range classMasses {
		sigma := counts.Sigma * math.Sqrt((1-mass)*(1-mass)+float64(len(classMasses)-1)*mass*mass)
		excesses, scales := make([]float64, len(totals)), make([]float64, len(totals))
		for bin, total := range totals {
			excesses[bin] = (counts.Values[bin*binStride+class*classStride] - mass*total) / sigma
			scales[bin] = binRowCounts[bin] * mass * (1 - mass) / sigma * math.Pow(binRowCounts[bin]/m.rowCount*8, -tune("tail", 0.25))
		}
		for bin, excess := range column.estimateExcesses(excesses, scales) {
			counts.Values[bin*binStride+class*classStride] = mass*totals[bin] + sigma*excess
		}
	}
}

// estimateExcesses returns the posterior mean of scales[bin]·effect[bin], given observations with
// unit noise. The effect is a Gaussian process with a smooth and an independent part. The mean is
// averaged over a grid of their variances, weighted by marginal likelihood.
func (c *binnedColumn) estimateExcesses(observed, scales []float64) []float64 {
	size := len(observed)
	var logLikelihoods []float64
	var noiseEstimates [][]float64
	for _, smoothVariance := range []float64{0.01, 0.05, 0.25, 1.25, 6, 30} {
		for _, roughRatio := range []float64{0.01, tune("rough", 0.5)} {
			covariance := mat.NewSymDense(size, nil)
			for first := range size {
				for second := range first {
					covariance.SetSym(first, second, smoothVariance*scales[first]*scales[second]*c.computeCorrelation(first, second, size))
				}
				covariance.SetSym(first, first, smoothVariance*(1+roughRatio)*scales[first]*scales[first]+1)
			}
			var cholesky mat.Cholesky
			noise := make([]float64, size)
			if !cholesky.Factorize(covariance) || cholesky.SolveVecTo(mat.NewVecDense(size, noise), mat.NewVecDense(size, observed)) != nil {
				return observed // The covariance is ill-conditioned only if the noise is negligible.
			}
			logLikelihoods = append(logLikelihoods, -(floats.Dot(observed, noise)+cholesky.LogDet())/2)
			noiseEstimates = append(noiseEstimates, noise)
		}
	}
	estimate, logTotal := append([]float64(nil), observed...), floats.LogSumExp(logLikelihoods)
	for index, noise := range noiseEstimates {
		floats.AddScaled(estimate, -math.Exp(logLikelihoods[index]-logTotal), noise)
	}
	return estimate
}

// computeCorrelation returns the Matérn 3/2 correlation of the effects of bins first > second.
func (c *binnedColumn) computeCorrelation(first, second, binCount int) float64 {
	if !c.isNumeric || c.hasMissingBin && first == binCount-1 {
		return 0
	}
	distance := tune("decay", 4) * float64(first-second) / float64(binCount)
	return (1 + distance) * math.Exp(-distance)
}
