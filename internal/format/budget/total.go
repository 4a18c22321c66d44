package budget

import "cmp"

// maxPicoValue is where sums saturate. It is above every cap, and two such values do not overflow.
const maxPicoValue = 4 * maxEpsilon * picoPerUnit

// Total is the cost of any number of fits. It holds what each rule needs, and depends on no cap.
type Total struct {
	// Budget is the sum of the fits' budgets.
	Budget
	// PicoRho is the zCDP cost of the fits of NewTotal.
	PicoRho int64       `json:"pico_rho,omitempty"`
	Legacy  legacyTotal `json:"legacy,omitzero"`
}

// legacyTotal covers the fits of NewLegacyTotal. Their Rényi divergence is at most order·rho + offset, but only up to
// the order MaxMicroOrder.
type legacyTotal struct {
	Budget
	PicoRho       int64 `json:"pico_rho"`
	PicoOffset    int64 `json:"pico_offset"`
	MaxMicroOrder int64 `json:"max_micro_order"`
}

// NewTotal returns the total of one fit that, with its input checks, costs no more zCDP than ComputeRho of the valid
// budget cost.
func NewTotal(cost Budget) Total {
	picoRho, _ := cost.computePicoRho()
	return Total{Budget: cost, PicoRho: picoRho}
}

// NewLegacyTotal returns the total of one fit of a release before 0.7.0. At least half of its rho was zCDP. Its input
// checks had the rest, and were bounded only at the fit's own order, which bounds every lower one too.
// journal/renyi-accounting.md derives the constants.
func NewLegacyTotal(cost Budget) Total {
	picoRho, microOrder := cost.computePicoRho()
	microExcess := microOrder - microPerUnit
	// The fit searched other orders, with a delta that was up to a fifth lower.
	_, highestOrder := Budget{cost.MicroEpsilon, max(cost.PicoDelta/2, 1)}.computePicoRho()
	const picoLogOfMoment = 230_000_000_000
	halfRho := scaleUp(picoRho, 51, 100)
	return Total{Budget: cost, Legacy: legacyTotal{
		Budget: cost, PicoRho: halfRho, MaxMicroOrder: microPerUnit + microExcess - microExcess/50,
		PicoOffset: addSaturated(
			scaleUp(
				halfRho,
				highestOrder+highestOrder/50,
				microPerUnit,
			),
			scaleUp(picoLogOfMoment, microPerUnit, microExcess),
		),
	}}
}

// Add returns the total of the fits of t and other.
func (t Total) Add(other Total) Total {
	a, b := t.Legacy, other.Legacy
	return Total{t.Budget.Add(other.Budget), addSaturated(t.PicoRho, other.PicoRho), legacyTotal{
		a.Add(b.Budget), addSaturated(a.PicoRho, b.PicoRho), addSaturated(a.PicoOffset, b.PicoOffset),
		min(cmp.Or(a.MaxMicroOrder, b.MaxMicroOrder), cmp.Or(b.MaxMicroOrder, a.MaxMicroOrder)),
	}}
}

// Exceeds reports whether t is above limit, by the rule of limit.
func (t Total) Exceeds(limit Cap) bool { return limit.ComputeSpent(t).Exceeds(limit.Budget) }

// computeRenyiTotal converts t at the delta of limit, and at the order that limit fixes. An order that followed the
// fits would not hold for fits that are chosen adaptively (Feldman and Zrnic, 2021).
func (t Total) computeRenyiTotal(limit Budget) Budget {
	if t.Budget == (Budget{}) {
		return Budget{}
	}
	if t == (Total{Budget: t.Budget}) {
		t.Legacy.Budget = t.Budget // A ledger below cluster version 5 keeps only the sum.
	}
	best := limit.findConversion()
	picoRho, picoOffset, unconverted := t.PicoRho, int64(0), t.Legacy.Budget
	if best.microOrder <= t.Legacy.MaxMicroOrder {
		picoRho, picoOffset, unconverted = addSaturated(picoRho, t.Legacy.PicoRho), t.Legacy.PicoOffset, Budget{}
	}
	divergence := addSaturated(scaleUp(picoRho, best.microOrder, microPerUnit), picoOffset)
	return Budget{scaleUp(max(divergence+best.picoOverhead, 0), 1, microPerUnit), limit.PicoDelta}.Add(unconverted)
}

func addSaturated(a, b int64) int64 { return min(a+b, maxPicoValue) }
