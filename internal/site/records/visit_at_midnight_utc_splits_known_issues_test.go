package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/visit-at-midnight-utc-splits.md.
func TestVisitThatStartsAtMidnightUTCIsOneRow(t *testing.T) {
	readRows := func(start string) []string {
		members := encounterID + formatPeriod(start)
		rows, _ := readFormattedRows(t, newResultFixture(formatTwoBundles(members, members)))
		return rows
	}
	expected := []string{"p 1 0"}
	require.Equal(t, expected, readRows("2024-03-01T08:01:00+08:00"))
	actual := readRows("2024-03-01T08:00:00+08:00")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}
