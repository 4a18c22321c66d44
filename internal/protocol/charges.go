package protocol

import (
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
)

// An artifact ID that has ConcentratedTag at ConcentratedTagOffset declares that the fit, with its input checks, is
// zCDP. The ID is the one part of a charge that every receipt, pool entry, backup and older node keeps.
const (
	ConcentratedTag       = "zCDP\x00\x01"
	ConcentratedTagOffset = 10
)

// ChargeArtifactWithinCap is ChargeArtifact that also enforces the caller's own cap. It needs
// ClusterVersion2.
var ChargeArtifactWithinCap = newEndpoint[CappedCharge, Balance]("charge-artifact-within-cap", RoleSite)

// CappedCharge is refused if it would take the site's total above LocalCap.
type CappedCharge struct {
	Charge   Charge     `json:"charge"`
	LocalCap budget.Cap `json:"local_cap"`
}

// HasConcentratedTag reports whether artifactID has ConcentratedTag.
func HasConcentratedTag(artifactID digest.Digest) bool {
	return string(artifactID[ConcentratedTagOffset:][:len(ConcentratedTag)]) == ConcentratedTag
}

// SumCharges returns the total of charges, whose costs must be valid.
func SumCharges(charges ...Charge) (total budget.Total) {
	for _, charge := range charges {
		if HasConcentratedTag(charge.ArtifactID) {
			total = total.Add(budget.NewTotal(charge.Cost))
		} else {
			total = total.Add(budget.NewLegacyTotal(charge.Cost))
		}
	}
	return total
}

// ComputeSpentEpsilon returns the total that the cap limits.
func (b Balance) ComputeSpentEpsilon() float64 { return b.Cap.ComputeSpent(b.Spent).Epsilon() }

// ComputeUsage returns both totals, and the fits that remain.
func (b Balance) ComputeUsage() budget.Usage { return b.Cap.ComputeUsage(b.Spent) }
