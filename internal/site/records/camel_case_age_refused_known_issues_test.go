package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/camel-case-age-refused.md.
func TestAgeWithAUnitInItsCamelCaseNameIsAccepted(t *testing.T) {
	listIssueKinds := func(name string) (kinds []IssueKind) {
		_, report := readFormattedRows(t, newAgeFixture("age", "110",
			"id,y,reported_age,age_unit,"+name+"\n1,a,24,M,2\n", "columns: {age: {source: "+name+"}}"))
		for _, issue := range report.Issues {
			kinds = append(kinds, issue.Kind)
		}
		return kinds
	}
	require.NotContains(t, listIssueKinds("age_in_years_at_visit"), IssueUndeclaredUnit)
	actual := listIssueKinds("AgeInYearsAtVisit")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, actual, IssueUndeclaredUnit) })
}
