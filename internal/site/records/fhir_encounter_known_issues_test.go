package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/fhir-encounter-references-unresolved.md.
func TestEncounterWithARealIDAndAURNInEachBundleIsOneRow(t *testing.T) {
	const members = `,"id":"e4711"` + firstVisitNumber + firstVisitPeriod
	rows, _ := readFormattedRows(t, newResultFixture(
		formatEncounterBundle("a", members, 1)+formatEncounterBundle("b", members, 2)))
	require.NotEmpty(t, rows)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"p 1 0"}, rows) })
}
