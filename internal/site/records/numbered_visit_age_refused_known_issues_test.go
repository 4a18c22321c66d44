package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/numbered-visit-age-refused.md.
func TestAgeInYearsAtANumberedVisitIsAccepted(t *testing.T) {
	listIssueKinds := func(name string) (kinds []IssueKind) {
		_, report := readFormattedRows(t, newAgeFixture("age", "110",
			"id,y,reported_age,age_unit,"+name+"\n1,a,24,M,2\n", "columns: {age: {source: "+name+"}}"))
		for _, issue := range report.Issues {
			kinds = append(kinds, issue.Kind)
		}
		return kinds
	}
	require.NotContains(t, listIssueKinds("age_at_visit_years"), IssueUndeclaredUnit)
	actual := listIssueKinds("age_at_visit1_years")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, actual, IssueUndeclaredUnit) })
}
