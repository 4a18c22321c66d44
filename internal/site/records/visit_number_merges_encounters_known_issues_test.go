package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/visit-number-merges-encounters.md.
func TestEncountersWithOneVisitNumberAndOwnIdentifiersStayApart(t *testing.T) {
	readRows := func(typeCode string) []string {
		formatMembers := func(contact string) string {
			return `,"identifier":[{"type":{"coding":[{"code":"` + typeCode + `"}]},"value":"v1"},` +
				`{"system":"contact","value":"` + contact + `"}]` + formatPeriod("2024-03-01")
		}
		rows, _ := readFormattedRows(t, newResultFixture(formatTwoBundles(formatMembers("c1"), formatMembers("c2"))))
		return rows
	}
	expected := []string{"p 1 0", "p 2 0"}
	require.Equal(t, expected, readRows("other"))
	actual := readRows("VN")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}
