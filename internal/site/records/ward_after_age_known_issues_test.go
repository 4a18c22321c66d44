package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/ward-read-as-age-unit.md.
func TestWardAfterAnAgeIsNoUndeclaredUnit(t *testing.T) {
	rows, report := readFormattedRows(t, newAgeFixture("age", "110", "id,Age,Unit,y\n1,64,MO,a\n", ""))
	require.Equal(t, []string{"1 64 a"}, rows)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		for _, issue := range report.Issues {
			require.NotEqual(t, IssueUndeclaredUnit, issue.Kind)
		}
	})
}
