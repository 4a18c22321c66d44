// Package budget defines privacy budgets as integers, so that every ledger totals them identically.
package budget

import (
	"fmt"
	"math"
)

const (
	// DefaultDelta is the delta of one fit.
	DefaultDelta = 1e-9
	// DefaultEpsilonCap and DefaultDeltaCap limit the total over all fits of one site.
	DefaultEpsilonCap = 10
	DefaultDeltaCap   = 1e-7

	microPerUnit = 1e6
	picoPerUnit  = 1e12
	// maxEpsilon keeps the sum of a cap and a charge far from overflow.
	maxEpsilon = 1e6
)

// DefaultCost is the budget of one fit.
var DefaultCost = Budget{microPerUnit, DefaultDelta * picoPerUnit}

// Budget is an (epsilon, delta) pair.
type Budget struct {
	MicroEpsilon int64 `json:"micro_epsilon"`
	PicoDelta    int64 `json:"pico_delta"`
}

// New rounds epsilon and delta to the nearest integer unit. A fit spends the rounded values.
func New(epsilon, delta float64) (Budget, error) {
	if isInRange := epsilon >= 1/microPerUnit && epsilon <= maxEpsilon; !isInRange {
		return Budget{}, fmt.Errorf("epsilon is %g; expected %g to %g", epsilon, 1/microPerUnit, maxEpsilon)
	}
	if isInRange := delta >= 1/picoPerUnit && delta <= 0.1; !isInRange {
		return Budget{}, fmt.Errorf("delta is %g; expected %g to 0.1", delta, 1/picoPerUnit)
	}
	return Budget{int64(math.Round(epsilon * microPerUnit)), int64(math.Round(delta * picoPerUnit))}, nil
}

// Validate refuses a cost or cap that New would not return.
func (b Budget) Validate() error {
	_, err := New(b.Epsilon(), b.Delta())
	return err
}

// Epsilon returns the epsilon component.
func (b Budget) Epsilon() float64 { return float64(b.MicroEpsilon) / microPerUnit }

// Delta returns the delta component.
func (b Budget) Delta() float64 { return float64(b.PicoDelta) / picoPerUnit }

// Add returns the sequential composition of b and other.
func (b Budget) Add(other Budget) Budget {
	return Budget{b.MicroEpsilon + other.MicroEpsilon, b.PicoDelta + other.PicoDelta}
}

// Min returns the component-wise minimum of b and other.
func (b Budget) Min(other Budget) Budget {
	return Budget{min(b.MicroEpsilon, other.MicroEpsilon), min(b.PicoDelta, other.PicoDelta)}
}

// Exceeds reports whether either component of b is above limit.
func (b Budget) Exceeds(limit Budget) bool { return b.Min(limit) != b }

func (b Budget) String() string { return fmt.Sprintf("epsilon %g, delta %g", b.Epsilon(), b.Delta()) }
