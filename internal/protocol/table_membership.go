package protocol

import (
	"cmp"
	"fmt"
	"slices"
)

// SetTableMembership changes the members or the colluder count of a table, and returns the result.
// It needs ClusterVersion3.
var SetTableMembership = newOrderedEndpoint[TableMembershipRequest, TableMembership]("set-table-membership")

// TableMembershipRequest sets at most one of IsOpen, Members, and AddedMembers with RemovedMembers.
type TableMembershipRequest struct {
	Table string `json:"table"`
	// IsOpen drops the member list, and returns the table to the alliance's colluder count.
	IsOpen bool `json:"is_open,omitempty"`
	// Members replaces the list.
	Members        []string `json:"members,omitempty"`
	AddedMembers   []string `json:"added_members,omitempty"`
	RemovedMembers []string `json:"removed_members,omitempty"`
	// ColluderCount is optional, unless the change extends a count below the alliance's to new members.
	ColluderCount int `json:"colluder_count,omitempty"`
}

// MemberSet is the sites that charge, publish, calibrate, score and vote in a table, and the number of
// them that may collude. The zero value means every site, and the alliance's count.
type MemberSet struct {
	// Members is sorted by name.
	Members       []string `json:"members,omitempty"`
	ColluderCount int      `json:"colluder_count,omitempty"`
}

// MemberSetChange is the new MemberSet of a table.
type MemberSetChange struct {
	Table string `json:"table"`
	MemberSet
}

// IsOpen reports whether every site is a member.
func (s MemberSet) IsOpen() bool { return len(s.Members) == 0 }

// HasMember reports whether site takes part in the table.
func (s MemberSet) HasMember(site string) bool {
	_, isListed := slices.BinarySearch(s.Members, site)
	return isListed || s.IsOpen()
}

// Equal reports whether both sets have the same members and colluder count.
func (s MemberSet) Equal(other MemberSet) bool {
	return s.ColluderCount == other.ColluderCount && slices.Equal(s.Members, other.Members)
}

// TableMembership holds the figures that apply to one table. Its ColluderCount is never left to a default.
type TableMembership struct {
	MemberSet
	AllianceColluderCount int `json:"alliance_colluder_count"`
}

// ResolveMembership is the only source of a table's members and colluder count.
func (s MemberSet) ResolveMembership(allianceColluderCount int) TableMembership {
	s.ColluderCount = cmp.Or(s.ColluderCount, allianceColluderCount)
	return TableMembership{s, allianceColluderCount}
}

// GetMembership returns the figures of one of the directory's tables.
func (d *Directory) GetMembership(table *Table) TableMembership {
	return table.MemberSet.ResolveMembership(d.ColluderCount)
}

// GetMembership returns the figures of one of the status's tables.
func (s *Status) GetMembership(table TableStatus) TableMembership {
	return table.MemberSet.ResolveMembership(s.ColluderCount)
}

// CheckMember refuses a site that is not a member of t.
func (t *Table) CheckMember(site string) error {
	if t.MemberSet.HasMember(site) {
		return nil
	}
	return NewError(CodeForbidden,
		"%s is not a member of table %s; the operator can add it with 'cirrus alliance set-table'", site, t.Name)
}

// DescribeMemberCount returns the number of members, or "all".
func (s MemberSet) DescribeMemberCount() string {
	if s.IsOpen() {
		return "all"
	}
	return fmt.Sprint(len(s.Members))
}

// DescribeClaim returns the operator's claim about the table, or "" if it relies on none.
func (m TableMembership) DescribeClaim() string {
	return DescribeClaim(len(m.Members), m.ColluderCount, m.AllianceColluderCount)
}

// DescribeClaim is TableMembership.DescribeClaim for the counts in a model's entry.
func DescribeClaim(memberCount, colluderCount, allianceColluderCount int) string {
	if colluderCount >= allianceColluderCount {
		return ""
	}
	return fmt.Sprintf("the operator claims that the table's %d members include at most %d of the %d colluders "+
		"that the alliance tolerates", memberCount, colluderCount, allianceColluderCount)
}
