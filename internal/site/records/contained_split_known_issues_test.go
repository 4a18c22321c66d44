package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/contained-encounter-splits-a-visit.md.
func TestContainedEncounterWithItsOwnIDIsOneRow(t *testing.T) {
	for name, members := range map[string][2]string{
		"only an id": {"", ""},
		"time zones": {
			`,"period":{"start":"2024-03-01T23:30:00Z"}`, `,"period":{"start":"2024-03-02T00:30:00+01:00"}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			rows, _ := readFormattedRows(t, newResultFixture(
				formatContainedEncounter("e4711", members[0], 2)+formatContainedEncounter("e4711", members[1], 3)))
			require.NotEmpty(t, rows)
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"p 2 0"}, rows) })
		})
	}
}
