package protocol

import "cirrus.example/cirrus/internal/format/budget"

// ChargeArtifactWithinCap is ChargeArtifact that also enforces the caller's own cap. It needs
// ClusterVersion2.
var ChargeArtifactWithinCap = newEndpoint[CappedCharge, Balance]("charge-artifact-within-cap", RoleSite)

// CappedCharge is refused if it would take the site's total above LocalCap.
type CappedCharge struct {
	Charge   Charge        `json:"charge"`
	LocalCap budget.Budget `json:"local_cap"`
}
