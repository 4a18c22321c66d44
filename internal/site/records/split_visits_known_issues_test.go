package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/resolved-encounters-split-visits.md.
func TestVisitWithOneURNIsOneRow(t *testing.T) {
	const localPeriod = `,"period":{"start":"2024-03-01T09:00:00+01:00"}`
	for name, content := range map[string]string{
		"one entry": formatEncounterBundle("a", `,"id":"e17"`, 1) + formatEncounterResult("2", "urn:uuid:a", 2, ""),
		"time zones": formatEncounterBundle("a", firstVisitNumber+firstVisitPeriod, 1) +
			formatEncounterBundle("a", firstVisitNumber+localPeriod, 2),
	} {
		t.Run(name, func(t *testing.T) {
			rows, _ := readFormattedRows(t, newResultFixture(content))
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"p 1 0"}, rows) })
		})
	}
}
