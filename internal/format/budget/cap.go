package budget

import (
	"cmp"
	"fmt"
)

// Accounting is the rule by which a cap totals its charges.
type Accounting string

// The rules. A stored cap has the rule "" for AccountingSum.
const (
	// AccountingSum adds the epsilons and the deltas.
	AccountingSum Accounting = "sum"
	// AccountingRenyi is a Rényi filter: it adds the divergences at one order, and converts their sum.
	AccountingRenyi Accounting = "renyi"
)

// maxCountedFitBits limits CountRemainingFits to about a million.
const maxCountedFitBits = 20

// Cap limits the Total of one site. Under either rule, all of its fits together satisfy Budget.
type Cap struct {
	Budget
	Accounting Accounting `json:"accounting,omitempty" since:"5"`
}

// Validate refuses invalid limits and an unknown rule.
func (c Cap) Validate() error {
	if rule := c.GetAccounting(); rule != AccountingSum && rule != AccountingRenyi {
		return fmt.Errorf("accounting is %.20q; expected %q or %q", rule, AccountingSum, AccountingRenyi)
	}
	return c.Budget.Validate()
}

// GetAccounting returns the rule.
func (c Cap) GetAccounting() Accounting { return cmp.Or(c.Accounting, AccountingSum) }

// Replace returns c with each field that is not zero in changes.
func (c Cap) Replace(changes Cap) Cap {
	c = Cap{
		Budget{cmp.Or(changes.MicroEpsilon, c.MicroEpsilon), cmp.Or(changes.PicoDelta, c.PicoDelta)},
		cmp.Or(changes.Accounting, c.Accounting),
	}
	if c.Accounting == AccountingSum {
		c.Accounting = ""
	}
	return c
}

// Min returns the lower limits of c and other. Its rule is AccountingRenyi only if both have it.
func (c Cap) Min(other Cap) Cap {
	return Cap{c.Budget.Min(other.Budget), min(c.Accounting, other.Accounting)}
}

// ComputeSpent returns the part of c that total uses.
func (c Cap) ComputeSpent(total Total) Budget {
	if c.Accounting == AccountingRenyi {
		return total.computeRenyiTotal(c.Budget)
	}
	return total.Budget
}

// RaiseToCover returns a cap that total does not exceed, with the rule of c if that can cover it.
func (c Cap) RaiseToCover(total Total) Cap {
	// A higher epsilon has another order, so one step may not be enough.
	for raised, stepCount := c, 0; raised.Validate() == nil && stepCount < 8; stepCount++ {
		if !total.Exceeds(raised) {
			return raised
		}
		raised.MicroEpsilon = max(raised.MicroEpsilon, raised.ComputeSpent(total).MicroEpsilon)
	}
	return Cap{Budget: Budget{max(c.MicroEpsilon, total.MicroEpsilon), max(c.PicoDelta, total.PicoDelta)}}
}

// CountRemainingFits returns how many more fits of the valid budget cost stay within c.
func (c Cap) CountRemainingFits(total Total, cost Budget) (count int) {
	multiples := []Total{NewTotal(cost)}
	for last := multiples[0]; len(multiples) < maxCountedFitBits && !last.Exceeds(c); {
		last = last.Add(last)
		multiples = append(multiples, last)
	}
	for bit := len(multiples) - 1; bit >= 0; bit-- {
		if next := total.Add(multiples[bit]); !next.Exceeds(c) {
			total, count = next, count+1<<bit
		}
	}
	return count
}

// SuggestRenyi returns "" unless c has the rule AccountingSum, and the other rule would allow further fits of cost.
// command is the one that changes c.
func (c Cap) SuggestRenyi(total Total, cost Budget, command string) string {
	count := Cap{c.Budget, AccountingRenyi}.CountRemainingFits(total, cost)
	if c.Accounting == AccountingRenyi || count == 0 {
		return ""
	}
	return fmt.Sprintf("; with '%s --accounting renyi', the same cap allows %d more fits at epsilon %g",
		command, count, cost.Epsilon())
}

func (c Cap) String() string {
	if c.Accounting == AccountingRenyi {
		return c.Budget.String() + ", by Rényi accounting"
	}
	return c.Budget.String()
}

// Usage is what reports show of a cap and its total.
type Usage struct {
	Accounting Accounting `json:"accounting"`
	// SumEpsilon and RenyiEpsilon are the totals by each rule. Only that of Accounting is limited.
	SumEpsilon   float64 `json:"sum_epsilon"`
	RenyiEpsilon float64 `json:"renyi_epsilon"`
	// RemainingFitCount counts fits of DefaultCost.
	RemainingFitCount int  `json:"remaining_fit_count"`
	IsExceeded        bool `json:"is_exceeded,omitempty"`
}

// ComputeUsage returns the zero Usage for an invalid cap.
func (c Cap) ComputeUsage(total Total) Usage {
	if c.Validate() != nil {
		return Usage{}
	}
	return Usage{
		Accounting:        c.GetAccounting(),
		SumEpsilon:        total.Epsilon(),
		RenyiEpsilon:      total.computeRenyiTotal(c.Budget).Epsilon(),
		RemainingFitCount: c.CountRemainingFits(total, DefaultCost),
		IsExceeded:        total.Exceeds(c),
	}
}

func (u Usage) String() string {
	totals := fmt.Sprintf("epsilon %g by sum, which the cap limits (%g by renyi)", u.SumEpsilon, u.RenyiEpsilon)
	if u.Accounting == AccountingRenyi {
		totals = fmt.Sprintf("epsilon %g by renyi, which the cap limits (%g by sum)", u.RenyiEpsilon, u.SumEpsilon)
	}
	if u.IsExceeded {
		return totals + "; this is ABOVE THE CAP"
	}
	return fmt.Sprintf("%s; fits that remain at epsilon %g: %d", totals, DefaultCost.Epsilon(), u.RemainingFitCount)
}
