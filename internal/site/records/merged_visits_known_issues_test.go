package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/resolved-encounters-merge-visits.md.
func TestDistinctEncountersWithACommonElementStayApart(t *testing.T) {
	const templateID = `,"id":"hl7v2-encounter"`
	const recordNumber = `,"identifier":[{"type":{"coding":[{"code":"MR"}]},"value":"p"}]`
	for name, content := range map[string]string{
		"template's id": formatEncounterBundle("a", templateID+firstVisitNumber+firstVisitPeriod, 1) +
			formatEncounterBundle("b", templateID+secondVisitNumber+secondVisitPeriod, 9),
		"record number": formatContainedEncounter("e17", recordNumber+firstVisitPeriod, 1) +
			formatContainedEncounter("e18", recordNumber+secondVisitPeriod, 9),
	} {
		t.Run(name, func(t *testing.T) {
			rows, _ := readFormattedRows(t, newResultFixture(content))
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"p 1 0", "p 9 0"}, rows) })
		})
	}
}
