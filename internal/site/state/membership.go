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
	return setMarker(s.getPath(schemaDirectory, table+nonMemberSuffix), !isMember)
}

// setMarker creates or removes an empty file, and writes nothing if that is already done.
func setMarker(path string, shouldExist bool) error {
	switch {
	case hasMarker(path) == shouldExist:
		return nil
	case shouldExist:
		return durable.WriteFileAsDirectoryOwner(path, nil)
	}
	return os.Remove(path)
}

func hasMarker(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// CheckMembership refuses a table for which the exchange would refuse the site's artifacts.
func (s *Site) CheckMembership(table string) error {
	if hasMarker(s.getPath(schemaDirectory, table+nonMemberSuffix)) {
		return fmt.Errorf("this site is not a member of table %q, so a fit would spend epsilon for nothing; "+
			"ask the operator to add it, and keep 'cirrus site run' running", table)
	}
	return nil
}
