package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/capitalized-units-mixed.md.
func TestCapitalizedMixedUnitsAreReported(t *testing.T) {
	listIssueKinds := func(first, second string) (kinds []IssueKind) {
		content := "id,y,x,Unit\n1,a,70," + first + "\n2,a,154," + second + "\n"
		_, report := readFormattedRows(t, newAgeFixture("x", "200", content, ""))
		for _, issue := range report.Issues {
			kinds = append(kinds, issue.Kind)
		}
		return kinds
	}
	require.NotEmpty(t, listIssueKinds("kg", "lbs"))
	actual := listIssueKinds("Kg", "Lbs")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, actual) })
}
