package dp

import (
	"fmt"
	"math"
)

// maxScale keeps noise inside int64. A release that needs more ignores its input.
const maxScale = 1 << 56

// Noisy is a released vector. It may be used freely.
type Noisy struct {
	Values []float64
	// Sigma is the standard deviation of the independent noise in each value.
	Sigma float64
}

// Divide returns a copy of n in a unit that is divisor times as large.
func (n Noisy) Divide(divisor float64) Noisy {
	divided := Noisy{Values: make([]float64, len(n.Values)), Sigma: n.Sigma / divisor}
	for index, value := range n.Values {
		divided.Values[index] = value / divisor
	}
	return divided
}

// ComputeSigma returns the Sigma that ReleaseVector would use. It spends nothing.
func (a *Accountant) ComputeSigma(sensitivity int64, share float64) float64 {
	return math.Ceil(float64(sensitivity) / math.Sqrt(2*a.computeCost(share)))
}

// chargeScale pays for one release and returns its scale, or 0 if that would exceed maxScale.
func (a *Accountant) chargeScale(name string, sensitivity int64, share float64) uint64 {
	if sensitivity < 1 {
		panic(fmt.Sprintf("dp: release %q has sensitivity %d; expected at least 1", name, sensitivity))
	}
	scale := a.ComputeSigma(sensitivity, share)
	if scale > maxScale {
		a.chargeShare(share, Record{Name: name, Mechanism: MechanismGaussian, Scale: maxScale})
		return 0
	}
	a.chargeShare(
		share,
		Record{Name: name, Mechanism: MechanismGaussian, Sensitivity: sensitivity, Scale: int64(scale)},
	)
	return uint64(scale)
}

// ReleaseVector adds discrete Gaussian noise to values, which it does not modify.
//
// Adding or removing one patient must move values by at most sensitivity in L2 norm, and must
// not change its length. For a sum over the rows of SelectRows, the sensitivity is the schema's
// RowBound times the largest norm of one row's term: 1 for a histogram, Q for a vector from
// QuantizeVector with integerNorm Q, and Q² for the outer product of that vector with itself.
func (a *Accountant) ReleaseVector(name string, values []int64, sensitivity int64, share float64) Noisy {
	sigma := a.chargeScale(name, sensitivity, share)
	noisy := Noisy{Values: make([]float64, len(values)), Sigma: a.ComputeSigma(sensitivity, share)}
	if sigma == 0 {
		return noisy
	}
	source := newSampler()
	for index, value := range values {
		noisy.Values[index] = float64(value + source.drawGaussian(sigma))
	}
	return noisy
}

// ReleaseHistogram releases the weighted row count of each cell, in units of one full row.
//
// findCell must depend only on its row and on released values. Each row then adds its weight to
// one cell, so a patient moves the histogram by at most weights.Sensitivity() in L1 and L2 norm.
func (a *Accountant) ReleaseHistogram(
	name string, weights *Weights, cellCount int, findCell func(row int) int, share float64,
) Noisy {
	counts := make([]int64, cellCount)
	for row, weight := range weights.values {
		counts[findCell(row)] += int64(weight)
	}
	return a.ReleaseVector(name, counts, weights.Sensitivity(), share).Divide(RowWeight)
}

// QuantizeVector clips vector to L2 norm clipNorm, scales it so that clipNorm becomes integerNorm,
// and writes whole numbers to quantized, which may alias vector. The result's norm is verified in
// integers to be at most integerNorm, which must be below 2^24. A vector that is not finite
// becomes zero.
func QuantizeVector[Q int16 | int32 | int64 | float32 | float64, F float32 | float64](
	quantized []Q, vector []F, clipNorm float64, integerNorm int64,
) {
	quantized = quantized[:len(vector)]
	squaredNorm := 0.0
	for _, value := range vector {
		squaredNorm += float64(value) * float64(value)
	}
	scale := float64(integerNorm) / max(math.Sqrt(squaredNorm), clipNorm)
	if isUsable := scale > 0 && !math.IsInf(scale, 0); !isUsable {
		clear(quantized)
		return
	}
	var integerSquaredNorm int64
	for index, value := range vector {
		integer := min(max(int64(float64(value)*scale), -integerNorm), integerNorm)
		quantized[index] = Q(integer)
		integerSquaredNorm += integer * integer
	}
	if integerSquaredNorm > integerNorm*integerNorm {
		clear(quantized)
	}
}
