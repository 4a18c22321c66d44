package audit

import (
	"fmt"
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

type tableState struct {
	protocol.Table
	// Validators holds the sites that have charged a reference.
	Validators map[string]bool
	// Calibrations holds each site's newest calibration release.
	Calibrations map[string]calibration
	PolicyEvent  *protocol.Event
	// isPolicyChecked is cleared by every event that may change the expected policy.
	isPolicyChecked bool
}

type calibration struct {
	Sequence uint64
	protocol.Calibration
}

func (v *verifier) findTable(name string) (*tableState, error) {
	if v.Tables[name] == nil {
		return nil, fmt.Errorf("table %q is not registered", name)
	}
	return v.Tables[name], nil
}

func (v *verifier) addTable(table *protocol.Table) error {
	if v.Tables[table.Name] != nil {
		return fmt.Errorf("table %q is registered twice", table.Name)
	}
	v.Tables[table.Name] = &tableState{
		Table: *table, Validators: map[string]bool{}, Calibrations: map[string]calibration{},
	}
	return v.setMemberSet(&protocol.MemberSetChange{Table: table.Name, MemberSet: table.MemberSet})
}

func (v *verifier) updateChecks(updated *protocol.Table) error {
	table, err := v.findTable(updated.Name)
	if err != nil {
		return err
	}
	if len(updated.ReferenceChecks) < len(table.ReferenceChecks) ||
		len(updated.InspectionChecks) < len(table.InspectionChecks) {
		return fmt.Errorf("table %q loses a screening check", table.Name)
	}
	table.ReferenceChecks = updated.ReferenceChecks
	table.InspectionChecks = updated.InspectionChecks
	table.isPolicyChecked = false
	return nil
}

func (v *verifier) addPolicy(event *protocol.Event) error {
	table, err := v.findTable(event.Policy.Table)
	if err == nil {
		table.PolicyEvent = event
		table.isPolicyChecked = false
	}
	return err
}

func (v *verifier) invalidatePolicies() {
	for _, table := range v.Tables {
		table.isPolicyChecked = false
	}
}

func (t *tableState) addCalibration(release *Release) {
	if site := release.Manifest.Site; release.Sequence > t.Calibrations[site].Sequence {
		t.Calibrations[site] = calibration{release.Sequence, release.ComputeCalibration()}
		t.isPolicyChecked = false
	}
}

func (v *verifier) setCalibrationsIgnored(site string, isIgnored bool) {
	for _, table := range v.Tables {
		if calibrated, exists := table.Calibrations[site]; exists {
			calibrated.IsIgnored = isIgnored
			table.Calibrations[site] = calibrated
		}
	}
}

// checkPolicy checks that a new release froze the validator set, colluder count, thresholds and exemptions
// that the earlier events imply.
func (v *verifier) checkPolicy(table *tableState, policyIndex uint64) error {
	if table.PolicyEvent == nil || table.PolicyEvent.Index != policyIndex {
		return fmt.Errorf("event %d is not the current policy of table %q", policyIndex, table.Name)
	}
	if table.isPolicyChecked {
		return nil
	}
	policy := table.PolicyEvent.Policy
	if policy.ToleratesFaultyValidator != (v.ClusterVersion >= protocol.ClusterVersion5) {
		return fmt.Errorf("the policy's calibration rule is not that of cluster version %d", v.ClusterVersion)
	}
	activeSites := v.listActiveSites()
	minCount := panel.GetDefaultColluderCount(len(activeSites))
	if v.ColluderCount < minCount || v.ColluderCount > len(v.Sites) {
		return fmt.Errorf("the alliance tolerates %d colluders; expected %d to %d",
			v.ColluderCount, minCount, len(v.Sites))
	}
	membership := table.MemberSet.ResolveMembership(v.ColluderCount)
	if policy.ColluderCount != membership.ColluderCount {
		return fmt.Errorf("the policy tolerates %d colluders; expected %d",
			policy.ColluderCount, membership.ColluderCount)
	}
	validators := slices.DeleteFunc(activeSites, func(site string) bool {
		return !table.Validators[site] || !membership.HasMember(site)
	})
	if !slices.Equal(policy.Validators, validators) {
		return fmt.Errorf("the policy has the validator set %q; expected %q", policy.Validators, validators)
	}
	var calibrations []protocol.Calibration
	for site, calibrated := range table.Calibrations {
		if membership.HasMember(site) {
			calibrations = append(calibrations, calibrated.Calibration)
		}
	}
	table.CalibrateThresholds(calibrations, membership.ColluderCount)
	if !slices.Equal(policy.Exemptions, table.Exemptions) {
		return fmt.Errorf(
			"the policy's exemptions differ from the effects that the calibration batches of table %q share",
			table.Name,
		)
	}
	if !slices.Equal(policy.ReferenceThresholds, table.ReferenceThresholds) ||
		!slices.Equal(policy.InspectionThresholds, table.InspectionThresholds) {
		return fmt.Errorf(
			"the policy's thresholds differ from those that the calibration batches of table %q give",
			table.Name,
		)
	}
	table.isPolicyChecked = true
	return nil
}

func (v *verifier) listActiveSites() []string {
	isSuspended := func(name string) bool { return v.Sites[name].IsSuspended }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.Sites)), isSuspended)
}
