package protocol

import (
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
)

// Operator endpoints, served by the leading coordinator. Each change enters the audit trail.
var (
	// SetLimits changes a site's cap or byte quota, and returns the resulting limits.
	SetLimits = newOrderedEndpoint[Limits, Limits]("set-limits")
	// SetSuspension locks a member out or reinstates it.
	SetSuspension = newOrderedEndpoint[Suspension, Empty]("set-suspension")
	// SetColluderCount changes the number of dishonest sites that later releases tolerate.
	SetColluderCount = newOrderedEndpoint[Tolerance, Empty]("set-colluder-count")
	// Recall appends a recall to the pool log. A repeat returns the first entry.
	Recall = newOrderedEndpoint[RecallRequest, Entry]("recall")
)

// GetSiteAccount is GetAccount for the site with the given name.
var GetSiteAccount = newEndpoint[string, Account]("get-site-account", RoleOperator)

// Limits bound what one site may spend and store. In a request, a zero field is left unchanged.
type Limits struct {
	Site       string     `json:"site"`
	Cap        budget.Cap `json:"cap"`
	QuotaBytes int64      `json:"quota_bytes"`
}

// Suspension locks a member out and rejects its pending releases. With IsSuspended false, it
// reinstates the member and clears its rate limit and its generators' failed window checks.
type Suspension struct {
	Name        string `json:"name"`
	IsSuspended bool   `json:"is_suspended"`
	Reason      string `json:"reason"`
	// IgnoresCalibrations counts the site's calibration statistics as zero until its reinstatement.
	// The leader sets it on every suspension. Release 1 did not, and its commands replay unchanged.
	IgnoresCalibrations bool `json:"ignores_calibrations,omitempty"`
}

// Tolerance is the number of dishonest sites that panels and thresholds withstand.
type Tolerance struct {
	ColluderCount int `json:"colluder_count"`
}

// RecallRequest selects the accepted batches of Site that match every other selector that is set.
type RecallRequest struct {
	// RequestID is a random identifier that distinguishes a retry from a later, equal recall.
	RequestID   string        `json:"request_id"`
	Site        string        `json:"site"`
	Table       string        `json:"table,omitempty"`
	GeneratorID digest.Digest `json:"generator_id,omitzero"`
	ReleaseID   string        `json:"release_id,omitempty"`
	Reason      string        `json:"reason"`
}

// IsSelectedBy reports whether a recall with the selectors of selector would cover the release.
func (r *Submission) IsSelectedBy(selector *Entry) bool {
	recall := *selector
	recall.Kind = EntryRecall
	recall.Index = 1
	return r.NewEntry(budget.Budget{}, 0).IsRecalledBy(&recall)
}

// DescribeSelection names the batches that a recall covers.
func (e *Entry) DescribeSelection() string {
	switch {
	case e.ReleaseID != "":
		return "release " + e.ReleaseID + " of " + e.Site
	case !e.GeneratorID.IsZero():
		return "generator " + e.GeneratorID.String() + " of " + e.Site
	case e.Table != "":
		return "the batches of " + e.Site + " in table " + e.Table
	}
	return "all batches of " + e.Site
}
