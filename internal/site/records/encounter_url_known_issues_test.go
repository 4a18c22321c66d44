package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/records/source"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/encounter-path-keys-collapse.md.
func TestEncounterURLsOfTwoPatientsAreDistinctKeys(t *testing.T) {
	first := normalizeKey(source.Cell{Text: "https://host/P1/encounter/1"})
	second := normalizeKey(source.Cell{Text: "https://host/P2/encounter/1"})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEqual(t, first, second) })
}
