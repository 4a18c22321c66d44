package state

import (
	"fmt"
	"os"

	"cirrus.example/cirrus/internal/base/durable"
)

// nonMemberSuffix names an empty file beside the schema of a table of which the site is no member.
const nonMemberSuffix = ".not-member"

// SaveMembership caches whether the site is a member of table, so that training needs no network.
func (s *Site) SaveMembership(table string, isMember bool) error {
	if wasMember := s.CheckMembership(table) == nil; wasMember == isMember {
		return nil
	}
	path := s.getPath(schemaDirectory, table+nonMemberSuffix)
	if isMember {
		return os.Remove(path)
	}
	return durable.WriteFileAsDirectoryOwner(path, nil)
}

// CheckMembership refuses a table for which the exchange would refuse the site's artifacts.
func (s *Site) CheckMembership(table string) error {
	if _, err := os.Stat(s.getPath(schemaDirectory, table+nonMemberSuffix)); err == nil {
		return fmt.Errorf("this site is not a member of table %q, so a fit would spend epsilon for nothing; "+
			"ask the operator to add it, and keep 'cirrus site run' running", table)
	}
	return nil
}
