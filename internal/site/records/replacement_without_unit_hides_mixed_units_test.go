package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/replacement-without-unit-hides-mixed-units.md.
func TestReplacementWithoutAUnitKeepsMixedUnits(t *testing.T) {
	listIssueKinds := func(finalUnit string) (kinds []IssueKind) {
		const mapping = "{long: {code: code, value: value, status: status}, order_by: t, columns: {x: {codes: C}}}"
		rows, report := readFormattedRows(t, newAgeFixture("x", "9", "id,y,code,t,value,unit,status\n"+
			"1,a,C,2024-03-02 08:00,4,kg,F\n2,a,C,2024-03-02 08:00,9,lb,P\n"+
			"2,a,C,2024-03-02 08:00,9,"+finalUnit+",F\n", mapping))
		require.Equal(t, []string{"1 4 a", "2 9 a"}, rows)
		for _, issue := range report.Issues {
			kinds = append(kinds, issue.Kind)
		}
		return kinds
	}
	require.Contains(t, listIssueKinds("lb"), IssueMixedUnits)
	actual := listIssueKinds("")
	require.Contains(t, actual, IssueMixedUnits)
}
