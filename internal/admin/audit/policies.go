package audit

import (
	"fmt"
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
)

type tableState struct {
	protocol.Table
	validators map[string]*SiteReport
	// calibrations holds each site's newest calibration release.
	calibrations map[string]calibration
	policyEvent  *protocol.Event
	// isPolicyChecked is cleared by every event that may change the expected policy.
	isPolicyChecked bool
}

type calibration struct {
	sequence              uint64
	reference, inspection check.Statistics
	isIgnored             bool
}

func (v *verifier) findTable(name string) (*tableState, error) {
	if v.tables[name] == nil {
		return nil, fmt.Errorf("table %q is not registered", name)
	}
	return v.tables[name], nil
}

func (v *verifier) addTable(table *protocol.Table) error {
	if v.tables[table.Name] != nil {
		return fmt.Errorf("table %q is registered twice", table.Name)
	}
	v.tables[table.Name] = &tableState{Table: *table, validators: map[string]*SiteReport{}, calibrations: map[string]calibration{}}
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
		table.policyEvent, table.isPolicyChecked = event, false
	}
	return err
}

func (v *verifier) invalidatePolicies() {
	for _, table := range v.tables {
		table.isPolicyChecked = false
	}
}

func (t *tableState) addCalibration(release *Release) {
	if site := release.Manifest.Site; release.Sequence > t.calibrations[site].sequence {
		t.calibrations[site], t.isPolicyChecked = calibration{release.Sequence, panel.ComputeMedians(release.Scores), release.Inspection, false}, false
	}
}

func (v *verifier) setCalibrationsIgnored(site string, isIgnored bool) {
	for _, table := range v.tables {
		if calibrated, exists := table.calibrations[site]; exists {
			calibrated.isIgnored = isIgnored
			table.calibrations[site] = calibrated
		}
	}
}

// checkPolicy checks that a new release froze the roster, colluder count and thresholds that
// the earlier events imply.
func (v *verifier) checkPolicy(table *tableState, policyIndex uint64) error {
	if table.policyEvent == nil || table.policyEvent.Index != policyIndex {
		return fmt.Errorf("event %d is not the current policy of table %q", policyIndex, table.Name)
	}
	if table.isPolicyChecked {
		return nil
	}
	policy := table.policyEvent.Policy
	minCount := panel.GetDefaultColluderCount(len(listActiveSites(v.sites)))
	if v.colluderCount < minCount || v.colluderCount > len(v.sites) {
		return fmt.Errorf("the alliance tolerates %d colluders; expected %d to %d",
			v.colluderCount, minCount, len(v.sites))
	}
	membership := table.MemberSet.ResolveMembership(v.colluderCount)
	if policy.ColluderCount != membership.ColluderCount {
		return fmt.Errorf("the policy tolerates %d colluders; expected %d",
			policy.ColluderCount, membership.ColluderCount)
	}
	roster := slices.DeleteFunc(listActiveSites(table.validators), func(site string) bool {
		return !membership.HasMember(site)
	})
	if !slices.Equal(policy.Validators, roster) {
		return fmt.Errorf("the policy has the roster %q; expected %q", policy.Validators, roster)
	}
	var reference, inspection []check.Statistics
	for site, calibrated := range table.calibrations {
		if !membership.HasMember(site) {
			continue
		}
		if calibrated.isIgnored {
			calibrated.reference, calibrated.inspection = calibrated.reference.MakeZeros(), calibrated.inspection.MakeZeros()
		}
		reference, inspection = append(reference, calibrated.reference), append(inspection, calibrated.inspection)
	}
	table.CalibrateThresholds(reference, inspection, membership.ColluderCount)
	if !slices.Equal(policy.ReferenceThresholds, table.ReferenceThresholds) || !slices.Equal(policy.InspectionThresholds, table.InspectionThresholds) {
		return fmt.Errorf("the policy's thresholds differ from those that the calibration batches of table %q give", table.Name)
	}
	table.isPolicyChecked = true
	return nil
}

func listActiveSites(sites map[string]*SiteReport) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(sites)), func(name string) bool { return sites[name].IsSuspended })
}
