package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// A table keeps the references, calibrations and publications of a site that is no longer a member, and
// every rule filters them by getMembership. A site that is added again thus resumes at no cost.
// journal/table-members.md explains the defaults.

// getMembership returns the members and the colluder count that apply to table.
func getMembership(store kv.Reader, table string) protocol.TableMembership {
	registered, _ := tables.getShared(store, table)
	return registered.MemberSet.ResolveMembership(alliance.getShared(store).ColluderCount)
}

// SetTableMembership changes the members or the colluder count of a table. It rejects the pending releases
// of a removed member. Every other pending panel keeps the validator set and the colluder count that it froze,
// and is rejected if too few of those validators remain.
type SetTableMembership protocol.TableMembershipRequest

func (c SetTableMembership) apply(tx *transaction) (protocol.TableMembership, error) {
	if _, err := getTableState(tx, c.Table); err != nil {
		return protocol.TableMembership{}, err
	}
	table, _ := tables.get(tx, c.Table)
	next, err := c.computeMemberSet(tx, table.MemberSet)
	if err != nil {
		return protocol.TableMembership{}, err
	}
	if next.Equal(table.MemberSet) {
		return getMembership(tx, c.Table), nil
	}
	table.MemberSet = next
	tables.set(tx, c.Table, table)
	tx.incrementRevision()
	tx.recordAction(protocol.Event{MemberSet: &protocol.MemberSetChange{Table: c.Table, MemberSet: next}},
		"changed table %s to %s", c.Table, describeMemberSet(next))
	tx.recomputeThresholds(c.Table)
	tx.invalidatePolicy(c.Table)
	// A restore may still recover the acceptance of a pending release, and Resume rejects the others.
	if !IsRestoring(tx) {
		tx.rejectReleasesOfNonMembers(&table)
	}
	tx.rejectReleasesWithoutQuorum()
	tx.reviewView(c.Table)
	return getMembership(tx, c.Table), nil
}

func (tx *transaction) rejectReleasesOfNonMembers(table *protocol.Table) {
	for _, state := range ListPanels(tx) {
		if state.Manifest.Table == table.Name && !table.MemberSet.HasMember(state.Manifest.Site) {
			verdict := tx.cancelRelease(&state, "the publisher was removed from the table")
			tx.appendEvent(&protocol.Event{Verdict: verdict})
		}
	}
}

func (c SetTableMembership) computeMemberSet(store kv.Reader, old protocol.MemberSet) (protocol.MemberSet, error) {
	hasList := len(c.Members) > 0
	hasEdits := len(c.AddedMembers)+len(c.RemovedMembers) > 0
	switch {
	case c.IsOpen && (hasList || hasEdits || c.ColluderCount != 0):
		return old, protocol.NewError(protocol.CodeInvalid, "is_open excludes every other change")
	case c.IsOpen:
		return protocol.MemberSet{}, nil
	case hasList && hasEdits:
		return old, protocol.NewError(protocol.CodeInvalid, "members excludes added_members and removed_members")
	case hasList:
		return completeMemberSet(store, old, protocol.MemberSet{Members: c.Members, ColluderCount: c.ColluderCount})
	case old.IsOpen():
		return old, protocol.NewError(protocol.CodeInvalid,
			"table %s has no member list; set one with --members", c.Table)
	}
	// A mistyped name would otherwise leave the site in the table.
	if err := validateSiteNames(store, c.RemovedMembers); err != nil {
		return old, err
	}
	names := slices.DeleteFunc(slices.Concat(old.Members, c.AddedMembers), func(name string) bool {
		return slices.Contains(c.RemovedMembers, name)
	})
	return completeMemberSet(store, old, protocol.MemberSet{Members: names, ColluderCount: c.ColluderCount})
}

// completeMemberSet validates the list that replaces old, and gives it its default colluder count.
//
// All of the alliance's colluders may be on a list, so the default is the alliance's present count. It stays
// valid while other sites join the alliance, but not when they join the list.
func completeMemberSet(store kv.Reader, old, next protocol.MemberSet) (protocol.MemberSet, error) {
	next.Members = sortNames(next.Members)
	if err := validateSiteNames(store, next.Members); err != nil {
		return old, err
	}
	allianceCount := alliance.get(store).ColluderCount
	minCount, maxCount := getColluderCountRange(len(next.Members))
	if minSiteCount := panel.MinScoreCount + 1; len(next.Members) < minSiteCount {
		return old, protocol.NewError(protocol.CodeInvalid,
			"the table would have %d members; expected at least %d, a publisher and %d validators",
			len(next.Members), minSiteCount, panel.MinScoreCount)
	}
	if next.ColluderCount == 0 {
		hasNewMember := slices.ContainsFunc(next.Members, func(name string) bool { return !old.HasMember(name) })
		if hasNewMember && old.ColluderCount < allianceCount {
			return old, protocol.NewError(protocol.CodeInvalid,
				"the table's colluder count of %d is below the alliance's %d, and does not cover new members; "+
					"state it again with --colluders", old.ColluderCount, allianceCount)
		}
		next.ColluderCount = max(cmp.Or(old.ColluderCount, allianceCount), minCount)
	}
	if next.ColluderCount < minCount || next.ColluderCount > maxCount {
		return old, protocol.NewError(protocol.CodeInvalid,
			"the colluder count would be %d, but %d members allow %d to %d; list more members, or set --colluders. "+
				"A count below the alliance's %d is your claim about these members, and readers see it",
			next.ColluderCount, len(next.Members), minCount, maxCount, allianceCount)
	}
	return next, nil
}

// sortNames returns each of names once, in order.
func sortNames(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

func validateSiteNames(store kv.Reader, names []string) error {
	for _, name := range names {
		if _, err := getAccountRecord(store, name); err != nil {
			return err
		}
	}
	return nil
}

// getColluderCountRange returns the counts that siteCount sites allow. A publisher needs 2c+1 other sites.
func getColluderCountRange(siteCount int) (minCount, maxCount int) {
	minCount = panel.GetDefaultColluderCount(siteCount)
	return minCount, max(minCount, (siteCount-2)/2)
}

func describeMemberSet(set protocol.MemberSet) string {
	if set.IsOpen() {
		return "all sites, and the alliance's colluder count"
	}
	return fmt.Sprintf("the members %s, and a colluder count of %d", strings.Join(set.Members, ", "), set.ColluderCount)
}

// checkChargeMembership refuses a new charge for a table of which the actor is no member.
func (tx *transaction) checkChargeMembership(charge protocol.Charge) error {
	if _, isCharged := getArtifact(tx, tx.actor.Name, charge.ArtifactID); isCharged {
		return nil
	}
	table, _ := tables.getShared(tx, charge.Table)
	return table.CheckMember(tx.actor.Name)
}
