package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/camel-case-event-name-hides-age-unit.md.
func TestYearOfAnEventInAnAgeNameIsNoUnit(t *testing.T) {
	listIssueKinds := func(name string) (kinds []IssueKind) {
		_, report := readFormattedRows(t, newAgeFixture("age", "110",
			"id,y,"+name+",AgeUnit\n1,a,18,M\n", "columns: {age: {source: "+name+"}}"))
		for _, issue := range report.Issues {
			kinds = append(kinds, issue.Kind)
		}
		return kinds
	}
	require.Contains(t, listIssueKinds("AgeAtIndex"), IssueUndeclaredUnit)
	actual := listIssueKinds("AgeAtYearEnd")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, actual, IssueUndeclaredUnit) })
}
