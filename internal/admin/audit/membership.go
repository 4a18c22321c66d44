package audit

import (
	"fmt"
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// TableReport is the present membership of one table.
type TableReport struct {
	Name string `json:"name"`
	protocol.TableMembership
	// RevisionCount is the number of schemas that the table has had.
	RevisionCount int `json:"revision_count"`
}

func (v *verifier) setMemberSet(change *protocol.MemberSetChange) error {
	table, err := v.findTable(change.Table)
	if err != nil {
		return err
	}
	for index, name := range change.Members {
		if _, err := v.findSite(name); err != nil {
			return err
		}
		if index > 0 && change.Members[index-1] >= name {
			return fmt.Errorf("the members of table %q are not sorted, or are repeated", table.Name)
		}
	}
	memberCount := len(change.Members)
	minCount := panel.GetDefaultColluderCount(memberCount)
	if change.ColluderCount < minCount || change.ColluderCount > memberCount {
		return fmt.Errorf("table %q tolerates %d colluders among %d listed members; expected at least %d",
			table.Name, change.ColluderCount, memberCount, minCount)
	}
	table.MemberSet = change.MemberSet
	table.invalidatePolicies()
	v.updateOpenRevisions(table)
	return nil
}

// checkModelCounts checks the counts that the card of a version takes from its model.
func (v *verifier) checkModelCounts(entry *protocol.Entry) error {
	if !entry.HasModel() {
		return nil
	}
	table, err := v.findTable(entry.Table)
	if err != nil {
		return err
	}
	membership := table.MemberSet.ResolveMembership(v.ColluderCount)
	hasListCounts := entry.MemberCount == len(membership.Members) &&
		(membership.IsOpen() || entry.AllianceColluderCount == membership.AllianceColluderCount)
	if entry.ColluderCount != membership.ColluderCount || !hasListCounts {
		return fmt.Errorf("the model of table %q misstates its member count or a colluder count", table.Name)
	}
	return v.checkModelRevision(entry)
}

func (v *verifier) listTables() (reports []TableReport) {
	for _, name := range slices.Sorted(maps.Keys(v.Tables)) {
		table := v.Tables[name]
		reports = append(
			reports,
			TableReport{name, table.MemberSet.ResolveMembership(v.ColluderCount), len(table.Revisions)},
		)
	}
	return reports
}
