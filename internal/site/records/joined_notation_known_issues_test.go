package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/joined-parts-share-first-notation.md.
func TestJoinedSemicolonFileHasItsOwnNotation(t *testing.T) {
	readJoin := func(semicolonName string) ([]string, *Report) {
		input := newAgeFixture("x", "2000", "id,y\n1,a\n2,a\n", "joins: [{file: 'lab_*.csv', key: id}]")
		input.otherFiles = map[string]string{"lab_b.csv": "id,x\n1,1200\n", semicolonName: "id;x\n2;1.200\n"}
		return readFormattedRows(t, input)
	}
	expectedRows, expectedReport := readJoin("lab_a.csv")
	require.NotEmpty(t, expectedReport.Issues)
	rows, report := readJoin("lab_c.csv")
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, expectedRows, rows)
		require.Equal(t, expectedReport.Losses, report.Losses)
	})
}
