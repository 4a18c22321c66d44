package records

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/second-withdrawal-unreported.md.
func TestUnreadableWithdrawalAfterABlankOneIsReported(t *testing.T) {
	const prefix = "1,a,C,2024-03-02 08:00,"
	isReported := func(earlierRecords string) bool {
		input := newColumnFixture("type: integer, max: 9",
			"{patient_id: id, long: {code: code, value: value, status: status}, order_by: t, columns: {x: {codes: C}}}")
		input.content = "id,y,code,t,value,status\n" + earlierRecords + prefix + "2,F\n" + prefix + "wrong,W\n"
		_, report := readFormattedRows(t, input)
		isAmbiguous := func(issue Issue) bool { return issue.Kind == IssueAmbiguousWithdrawal }
		return slices.ContainsFunc(report.Issues, isAmbiguous)
	}
	require.True(t, isReported(""))
	actual := isReported(prefix + "5,F\n" + prefix + ",D\n")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, actual) })
}
