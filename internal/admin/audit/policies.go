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
	// Revisions has an element for each of Table.ListRevisions.
	Revisions map[protocol.SchemaRevision]*revisionState
}

type revisionState struct {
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
	if len(table.LaterRevisions) > 0 {
		return fmt.Errorf("table %q is registered with several revisions", table.Name)
	}
	v.Tables[table.Name] = &tableState{
		Table:     *table,
		Revisions: map[protocol.SchemaRevision]*revisionState{protocol.FirstRevision: newRevisionState()},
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
	table.invalidatePolicies()
	return nil
}

func (v *verifier) addPolicy(event *protocol.Event) error {
	_, revision, err := v.findRevision(event.Policy.Table, event.Policy.Revision)
	if err == nil {
		revision.PolicyEvent = event
		revision.isPolicyChecked = false
	}
	return err
}

func (v *verifier) invalidatePolicies() {
	for _, table := range v.Tables {
		table.invalidatePolicies()
	}
}

func (t *tableState) invalidatePolicies() {
	for _, revision := range t.Revisions {
		revision.isPolicyChecked = false
	}
}

func (v *verifier) addCalibration(release *Release) {
	table := v.Tables[release.Manifest.Table]
	calibrations := table.Revisions[release.Manifest.Revision].Calibrations
	if site := release.Manifest.Site; release.Sequence > calibrations[site].Sequence {
		calibrations[site] = calibration{release.Sequence, release.ComputeCalibration()}
		table.invalidatePolicies()
		v.updateOpenRevisions(table)
	}
}

func (v *verifier) setCalibrationsIgnored(site string, isIgnored bool) {
	for _, table := range v.Tables {
		for _, revision := range table.Revisions {
			if calibrated, exists := revision.Calibrations[site]; exists {
				calibrated.IsIgnored = isIgnored
				revision.Calibrations[site] = calibrated
			}
		}
	}
}

// checkPolicy checks that a new release froze the validator set, colluder count, thresholds and exemptions
// that the earlier events imply.
func (v *verifier) checkPolicy(table *tableState, revision *revisionState, policyIndex uint64) error {
	if revision.PolicyEvent == nil || revision.PolicyEvent.Index != policyIndex {
		return fmt.Errorf("event %d is not the current policy of table %q", policyIndex, table.Name)
	}
	if revision.isPolicyChecked {
		return nil
	}
	policy := revision.PolicyEvent.Policy
	if policy.ToleratesFaultyValidator != (v.ClusterVersion >= protocol.ClusterVersion5) {
		return fmt.Errorf("the policy's calibration rule is not that of cluster version %d", v.ClusterVersion)
	}
	minCount := panel.GetDefaultColluderCount(len(v.listActiveSites()))
	if v.ColluderCount < minCount || v.ColluderCount > len(v.Sites) {
		return fmt.Errorf("the alliance tolerates %d colluders; expected %d to %d",
			v.ColluderCount, minCount, len(v.Sites))
	}
	membership := table.MemberSet.ResolveMembership(v.ColluderCount)
	if policy.ColluderCount != membership.ColluderCount {
		return fmt.Errorf("the policy tolerates %d colluders; expected %d",
			policy.ColluderCount, membership.ColluderCount)
	}
	validators := v.listValidators(table, policy.Revision)
	if !slices.Equal(policy.Validators, validators) {
		return fmt.Errorf("the policy has the validator set %q; expected %q", policy.Validators, validators)
	}
	v.calibrateTable(table)
	expected, _ := table.SelectRevision(policy.Revision) // addPolicy has found it.
	if !slices.Equal(policy.Exemptions, expected.Exemptions) {
		return fmt.Errorf(
			"the policy's exemptions differ from the effects that the calibration batches of table %q share",
			table.Name,
		)
	}
	if !slices.Equal(policy.ReferenceThresholds, expected.ReferenceThresholds) ||
		!slices.Equal(policy.InspectionThresholds, expected.InspectionThresholds) {
		return fmt.Errorf(
			"the policy's thresholds differ from those that the calibration batches of table %q give",
			table.Name,
		)
	}
	revision.isPolicyChecked = true
	return nil
}

func (v *verifier) calibrateTable(table *tableState) {
	membership := table.MemberSet.ResolveMembership(v.ColluderCount)
	table.CalibrateRevisions(func(each protocol.SchemaRevision) (calibrations []protocol.Calibration) {
		for site, calibrated := range table.Revisions[each].Calibrations {
			if membership.HasMember(site) {
				calibrations = append(calibrations, calibrated.Calibration)
			}
		}
		return calibrations
	}, membership.ColluderCount, v.ClusterVersion)
}

func (v *verifier) listValidators(table *tableState, revision protocol.SchemaRevision) []string {
	return slices.DeleteFunc(v.listActiveSites(), func(site string) bool {
		return !table.Revisions[revision].Validators[site] || !table.MemberSet.HasMember(site)
	})
}

func (v *verifier) listActiveSites() []string {
	isSuspended := func(name string) bool { return v.Sites[name].IsSuspended }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.Sites)), isSuspended)
}
