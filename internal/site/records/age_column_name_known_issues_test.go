package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/event-name-read-as-age-unit.md.
func TestAgeAtANamedDayAcceptsYears(t *testing.T) {
	_, _, err := newAgeFixture("age_at_index_day", "110", "id,age_at_index_day (years),y\n1,64,a\n", "").readInput(t)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
