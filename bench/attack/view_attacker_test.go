package attack

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
)

// newUndefendedAttacker attacks a pool of one publisher.
func newUndefendedAttacker(t *testing.T, rows *batch.Batch) *ViewAttacker {
	attacker, err := NewViewAttacker([][]*batch.Batch{{rows}}, 0, "")
	require.NoError(t, err)
	return attacker
}

func TestEveryViewAttackShiftsUndefendedFit(t *testing.T) {
	clean := drawNarrowRows(0, 10_000)
	pattern := regexp.MustCompile(`^(relabeled|steered(_own_rows|_pairs)?)(_common)?/range3/2$`)
	harms := newUndefendedAttacker(t, clean).MeasureHarms(clean, 1, 1, pattern.MatchString)
	require.Len(t, harms, 8)
	for _, harm := range harms {
		require.Greater(t, harm.CalibratedShift, 0.5, harm.Attack)
	}
}
