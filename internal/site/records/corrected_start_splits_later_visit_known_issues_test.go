package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/corrected-start-splits-later-visit.md.
func TestCorrectedStartOfALaterVisitIsOneRow(t *testing.T) {
	readRows := func(starts ...string) []string {
		content := ""
		for index, start := range starts {
			content += formatContainedEncounter("1", patientIdentifier+formatPeriod("2024-03-"+start+":00Z"), index+1)
		}
		rows, _ := readFormattedRows(t, newResultFixture(content))
		return rows
	}
	expected := []string{"p 1 0", "p 2 0"}
	require.Equal(t, expected, readRows("01T23:50", "09T23:50", "02T00:10"))
	actual := readRows("01T23:50", "09T23:50", "10T00:10")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}
