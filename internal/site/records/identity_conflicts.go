package records

import (
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/site/records/source"
)

// identityChecker finds patient IDs that may merge or split people. It compares different patients' records, so it
// may only add issues, and never change a row.
type identityChecker struct {
	// isResolvedByEntry tells whether a Bundle replaced a URN by another ID where it first occurred.
	isResolvedByEntry map[string]bool
	// identifiersByPatient holds the first source.Subject.Identifiers of each patient.
	identifiersByPatient map[string]map[string][]string
	// hasAssumedID holds encodedBlock.hasAssumedID for the first record of each patient.
	hasAssumedID []bool
}

func (c *identityChecker) checkSubjects(subjects []source.Subject, issues issueLog) {
	for _, subject := range subjects {
		isResolved := !strings.EqualFold(subject.PatientID, subject.EntryID)
		if wasResolved, exists := c.isResolvedByEntry[subject.EntryID]; !exists {
			c.isResolvedByEntry[subject.EntryID] = isResolved
		} else if wasResolved != isResolved {
			issues.addIssue(IssueConflictingIdentity, "", subject.Line, subject.EntryID)
		}
		if first := c.identifiersByPatient[subject.PatientID]; len(first) == 0 {
			c.identifiersByPatient[subject.PatientID] = subject.Identifiers
		} else if hasOnlyDifferentIdentifiers(first, subject.Identifiers) {
			issues.addIssue(IssueConflictingIdentity, "", subject.Line, subject.PatientID)
		}
	}
}

// hasOnlyDifferentIdentifiers is false after any match, because one person's visit or insurance number may change.
func hasOnlyDifferentIdentifiers(first, second map[string][]string) (hasCommonSystem bool) {
	for system, values := range first {
		if slices.ContainsFunc(second[system], func(value string) bool { return slices.Contains(values, value) }) {
			return false
		}
		hasCommonSystem = hasCommonSystem || second[system] != nil
	}
	return hasCommonSystem
}
