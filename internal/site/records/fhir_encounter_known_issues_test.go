package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/fhir-encounter-references-unresolved.md and journal/bugs/input/visit-at-midnight-utc-splits.md.
func TestEncounterWithARealIDAndAURNInEachBundleIsOneRow(t *testing.T) {
	for _, members := range []string{
		encounterID + firstVisitNumber + firstVisitPeriod,
		encounterSubject + encounterID + firstVisitNumber + firstVisitPeriod,
		encounterSubject + encounterID + formatPeriod("2024-03-01T08:00:00+08:00"),
	} {
		rows, _ := readFormattedRows(t, newResultFixture(
			formatEncounterBundle("a", members, 1)+formatEncounterBundle("b", members, 2)))
		require.NotEmpty(t, rows)
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"p 1 0"}, rows) })
	}
}

// See journal/bugs/input/contained-encounter-splits-a-visit.md.
func TestContainedEncounterWithOnlyItsOwnIDIsOneRow(t *testing.T) {
	rows, _ := readFormattedRows(t, newResultFixture(
		formatContainedEncounter("e4711", "", 2)+formatContainedEncounter("e4711", "", 3)))
	require.NotEmpty(t, rows)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"p 2 0"}, rows) })
}

// See journal/bugs/input/fhir-encounter-references-unresolved.md.
func TestContainedEncountersWithAnUntypedRecordNumberStayApart(t *testing.T) {
	rows, _ := readFormattedRows(t, newResultFixture(
		formatContainedEncounter("1", untypedRecordNumber+firstVisitPeriod, 1)+
			formatContainedEncounter("1", untypedRecordNumber+secondVisitPeriod, 9)))
	require.NotEmpty(t, rows)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"p 1 0", "p 9 0"}, rows) })
}
