package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/corrected-unit-fails-check.md.
func TestUnitOfAReplacedResultIsNotMixed(t *testing.T) {
	listIssueKinds := func(unit string) (kinds []IssueKind) {
		const mapping = "{long: {code: code, value: value, status: status}, order_by: t, columns: {x: {codes: C}}}"
		rows, report := readFormattedRows(t, newAgeFixture("x", "9", "id,y,code,t,value,unit,status\n"+
			"1,a,C,2024-03-02 08:00,9,"+unit+",F\n1,a,C,2024-03-02 08:00,4,kg,C\n", mapping))
		require.Equal(t, []string{"1 4 a"}, rows)
		for _, issue := range report.Issues {
			kinds = append(kinds, issue.Kind)
		}
		return kinds
	}
	require.NotContains(t, listIssueKinds("kg"), IssueMixedUnits)
	actual := listIssueKinds("lb")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, actual, IssueMixedUnits) })
}
