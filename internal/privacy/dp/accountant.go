// Package dp is the only source of privacy noise, and accounts for all of it.
//
// Two datasets are neighbors if one is the other plus all rows of one patient. A fit bounds each
// patient's contribution (SelectRows or WeighRows), computes integer statistics, and passes each
// through an Accountant. Everything else that it does must depend only on the released values
// and on the public schema: in particular, never on the true row count.
//
// Accounting uses zero-concentrated differential privacy (zCDP), in which the parameters rho of
// adaptively chosen releases add up. There is no seed: randomness comes from crypto/rand, which
// a test can fix with testing/cryptotest.SetGlobalRandom.
package dp

import (
	"fmt"
	"math"
	"sync"

	"cirrus.example/cirrus/internal/format/budget"
)

const (
	// totalUnits is the resolution of shares. Each share is rounded down to whole units, so
	// shares that sum to 1 within floating-point error always fit.
	totalUnits = 1 << 40
	// roundingMargin covers floating-point error in rho, always toward more noise.
	roundingMargin = 1 - 1e-9
)

// Mechanism names the kind of a Record.
type Mechanism string

// The mechanisms.
const (
	// MechanismGaussian costs Sensitivity² / (2 Scale²).
	MechanismGaussian Mechanism = "discrete_gaussian"
	// MechanismGate is Count draws of a Gate, each of which costs 1 / (8 Scale²).
	MechanismGate Mechanism = "gate"
	// MechanismPartition costs as much as the most expensive of its Parts.
	MechanismPartition Mechanism = "partition"
)

// Record holds the noise parameters of one release, from which its cost can be recomputed.
type Record struct {
	Name        string     `json:"name"`
	Mechanism   Mechanism  `json:"mechanism"`
	Sensitivity int64      `json:"sensitivity,omitempty"`
	Scale       int64      `json:"scale,omitempty"`
	Count       int        `json:"count,omitempty"`
	Parts       [][]Record `json:"parts,omitempty"`

	children []*Accountant
}

// Accountant spends one budget. It is safe for concurrent use.
//
// Each release names its share: a fraction of this accountant's whole budget. Shares never
// depend on private data, so a total above 1 is a programming error. The release that would
// exceed it panics before it reads its input.
type Accountant struct {
	rho float64

	mutex      sync.Mutex
	spentUnits int64
	records    []Record
}

// NewAccountant returns an accountant whose releases together satisfy (epsilon, delta)-DP.
func NewAccountant(b budget.Budget) (*Accountant, error) {
	if err := b.Validate(); err != nil {
		return nil, fmt.Errorf("invalid privacy budget: %w", err)
	}
	rho, _ := b.ComputeRho()
	return &Accountant{rho: rho * roundingMargin}, nil
}

// Rho returns the accountant's whole zCDP budget, without what NewGatedAccountant has paid.
func (a *Accountant) Rho() float64 { return a.rho }

// RemainingShare returns the fraction of the budget that is unspent.
func (a *Accountant) RemainingShare() float64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return float64(totalUnits-a.spentUnits) / totalUnits
}

// Split spends share on a new accountant, whose own shares are fractions of that share.
func (a *Accountant) Split(name string, share float64) *Accountant {
	return a.Partition(name, 1, share)[0]
}

// Partition spends share once and returns partCount accountants that each hold all of it.
//
// Each row must belong to one part, chosen from that row and released values alone, and each
// accountant must see only its part's rows. Every release must still declare the sensitivity of
// a patient's full contribution, and a fraction f of that contribution must move the statistic
// by at most f times the sensitivity, as in any sum over rows. A patient whose rows fall into
// several parts, in fractions f_i, then loses rho·Σf_i² ≤ rho.
func (a *Accountant) Partition(name string, partCount int, share float64) []*Accountant {
	children := make([]*Accountant, partCount)
	for index := range children {
		children[index] = &Accountant{rho: a.computeCost(share)}
	}
	a.chargeShare(share, Record{Name: name, Mechanism: MechanismPartition, children: children})
	return append([]*Accountant(nil), children...)
}

// Records returns the releases so far, in order.
func (a *Accountant) Records() []Record {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	records := append([]Record{}, a.records...)
	for index := range records {
		for _, child := range records[index].children {
			records[index].Parts = append(records[index].Parts, child.Records())
		}
		records[index].children = nil
	}
	return records
}

// computeCost returns the rho that share pays for.
func (a *Accountant) computeCost(share float64) float64 {
	return a.rho * math.Floor(share*totalUnits) / totalUnits * roundingMargin
}

func (a *Accountant) chargeShare(share float64, record Record) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	units := math.Floor(share * totalUnits)
	remainingUnits := float64(totalUnits - a.spentUnits)
	if isAffordable := units >= 1 && units <= remainingUnits; !isAffordable {
		panic(fmt.Sprintf("dp: release %q has share %g; expected a positive share of at most %g",
			record.Name, share, remainingUnits/totalUnits))
	}
	a.spentUnits += int64(units)
	a.records = append(a.records, record)
}
