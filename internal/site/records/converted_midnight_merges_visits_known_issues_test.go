package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/converted-midnight-merges-visits.md.
func TestVisitsAtALocalMidnightInUTCStayApart(t *testing.T) {
	readRows := func(start string) []string {
		formatMembers := func(account string) string {
			return `,"id":"encounter"` + formatPeriod(start) +
				`,"identifier":[{"type":{"coding":[{"code":"AN"}]},"value":"` + account + `"}]`
		}
		rows, _ := readFormattedRows(t, newResultFixture(formatTwoBundles(formatMembers("a1"), formatMembers("a2"))))
		return rows
	}
	expected := []string{"p 1 0", "p 2 0"}
	require.Equal(t, expected, readRows("2024-03-01T00:00:00-05:00"))
	actual := readRows("2024-03-01T05:00:00Z")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}
