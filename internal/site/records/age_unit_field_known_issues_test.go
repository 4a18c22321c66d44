package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/age-unit-field-read-as-ward.md.
func TestAgeUnitFieldHoldsNoWard(t *testing.T) {
	readIssueKind := func(unit string) IssueKind {
		_, report := readFormattedRows(t, newAgeFixture("age", "110",
			"id,pt_age,age_unit,y\n1,18,"+unit+",a\n", "columns: {age: {source: pt_age}}"))
		require.Len(t, report.Issues, 1)
		return report.Issues[0].Kind
	}
	require.Equal(t, IssueUndeclaredUnit, readIssueKind("mos"))
	actual := readIssueKind("Mos")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, IssueUndeclaredUnit, actual) })
}
