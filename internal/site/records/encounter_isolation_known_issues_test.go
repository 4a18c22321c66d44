package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/encounter-of-another-patient.md.
func TestEncounterWithALogicalSubjectChangesNoOtherPatient(t *testing.T) {
	const members = `,"id":"e17","subject":{"identifier":{"value":"p"}}`
	const otherEntry = `}},{"fullUrl":"urn:uuid:a","resource":` +
		`{"resourceType":"Encounter","id":"e18","subject":{"identifier":{"value":"q"}}`
	first := formatEncounterBundle("a", members, 1)
	expected, _ := readFormattedRows(t, newResultFixture(first+formatEncounterBundle("a", members, 2)))
	actual, _ := readFormattedRows(t, newResultFixture(first+formatEncounterBundle("a", members+otherEntry, 2)))
	require.NotEmpty(t, expected)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}
