package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/withdrawn-unit-fails-check.md.
func TestUnitOfAWithdrawnResultIsNotMixed(t *testing.T) {
	listIssueKinds := func(unit string) (kinds []IssueKind) {
		const mapping = "{long: {code: code, value: value, status: status}, order_by: t, " +
			"columns: {x: {codes: C}}}"
		withdrawn := "1,a,C,2024-03-02 08:00,70," + unit
		_, report := readFormattedRows(t, newAgeFixture("x", "110", "id,y,code,t,value,unit,status\n"+
			withdrawn+",F\n"+withdrawn+",W\n1,a,C,2024-03-02 08:05,70,kg,F\n", mapping))
		for _, issue := range report.Issues {
			kinds = append(kinds, issue.Kind)
		}
		return kinds
	}
	require.NotContains(t, listIssueKinds("kg"), IssueMixedUnits)
	actual := listIssueKinds("lb")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, actual, IssueMixedUnits) })
}
