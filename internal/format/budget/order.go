package budget

import (
	"math/big"
	"math/bits"
	"sort"

	lru "github.com/hashicorp/golang-lru/v2"
)

// Every replica must compute the same totals, so this file uses no floating-point number to choose or convert an
// order. Its results are replicated state, and must never change.

const (
	logFractionBits = 56
	// scaledLogOfTwo is ln 2 · 10¹² · 2^(64 − logFractionBits), rounded down.
	scaledLogOfTwo = 177_445_678_223_345
	// picoLogError bounds the error of a sum of two results of computePicoLog.
	picoLogError = 4
)

// microOrders holds the Rényi orders, in millionths. Their excess over 1 grows by 1% from 1e-4 to 1e10.
var microOrders = func() (orders []int64) {
	for excess := int64(100); excess < 1e16; excess += excess / 100 {
		orders = append(orders, microPerUnit+excess)
	}
	return orders
}()

// conversions is bounded, because sites choose the keys. The size is valid.
var conversions, _ = lru.New[Budget, conversion](1024)

// conversion turns a Rényi divergence of one order into epsilon, at one delta, by adding picoOverhead
// (Canonne, Kamath and Steinke, 2020, proposition 12).
type conversion struct {
	microOrder, picoOverhead int64
}

// computePicoLog returns ln(value) · 10¹², less than 2 too low. value must be positive.
func computePicoLog(value int64) int64 {
	exponent := bits.Len64(uint64(value)) - 1
	binaryLog, mantissa := uint64(exponent), uint64(value)<<(63-exponent)
	for range logFractionBits {
		high, low := bits.Mul64(mantissa, mantissa)
		binaryLog, mantissa = binaryLog<<1|high>>63, high
		if high>>63 == 0 {
			mantissa = high<<1 | low>>63
		}
	}
	picoLog, _ := bits.Mul64(binaryLog, scaledLogOfTwo)
	return int64(picoLog)
}

// newConversion rounds up the overhead ln(1/(delta·order))/(order − 1) + ln(1 − 1/order).
func newConversion(microOrder, picoDelta int64) conversion {
	microExcess := microOrder - microPerUnit
	numerator := computePicoLog(picoPerUnit*microPerUnit) - computePicoLog(picoDelta) - computePicoLog(microOrder)
	return conversion{microOrder, scaleUp(max(numerator+picoLogError, 0), microPerUnit, microExcess) +
		computePicoLog(microExcess) - computePicoLog(microOrder) + picoLogError}
}

// computeRho returns the largest zCDP cost that c converts to at most microEpsilon. It may be negative.
func (c conversion) computeRho(microEpsilon int64) *big.Rat {
	rho := big.NewRat(microEpsilon*microPerUnit-c.picoOverhead, c.microOrder)
	return rho.Quo(rho, big.NewRat(microPerUnit, 1))
}

// findConversion returns the conversion that gives the valid budget b the largest rho. Every order gives a valid
// one, so the search affects only tightness.
func (b Budget) findConversion() conversion {
	best, isCached := conversions.Get(b)
	if !isCached {
		computeRho := func(index int) *big.Rat {
			return newConversion(microOrders[index], b.PicoDelta).computeRho(b.MicroEpsilon)
		}
		index := sort.Search(len(microOrders)-1, func(index int) bool {
			return computeRho(index).Cmp(computeRho(index+1)) > 0
		})
		best = newConversion(microOrders[index], b.PicoDelta)
		conversions.Add(b, best)
	}
	return best
}

// ComputeRho returns the cost in zero-concentrated differential privacy (zCDP) that implies the valid budget b, and
// the Rényi order at which it does.
func (b Budget) ComputeRho() (rho, order float64) {
	best := b.findConversion()
	rho, _ = best.computeRho(b.MicroEpsilon).Float64()
	return rho, float64(best.microOrder) / microPerUnit
}

// computePicoRho is ComputeRho, rounded up.
func (b Budget) computePicoRho() (picoRho, microOrder int64) {
	best := b.findConversion()
	return scaleUp(b.MicroEpsilon*microPerUnit-best.picoOverhead, microPerUnit, best.microOrder), best.microOrder
}

// scaleUp returns value · numerator / denominator, rounded up, or maxPicoValue if that is less. No argument may be
// negative.
func scaleUp(value, numerator, denominator int64) int64 {
	high, low := bits.Mul64(uint64(value), uint64(numerator))
	if high >= uint64(denominator) {
		return maxPicoValue
	}
	quotient, remainder := bits.Div64(high, low, uint64(denominator))
	return int64(min(quotient, maxPicoValue-1) + min(remainder, 1))
}
