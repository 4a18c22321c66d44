package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/corrected-clock-rejects-honest-archives.md.
func TestTrailDoesNotConflictWithItsArchiveAfterAClockCorrection(t *testing.T) {
	// The clock was set back between event 1 and the first retained event.
	archived := archiveOrigin{TrailOrigin: ledger.TrailOrigin{TimeMs: 120_000}}
	restored := archiveOrigin{TrailOrigin: ledger.TrailOrigin{IsSealed: true, RetainedTimeMs: 5_000}}
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.False(t, restored.conflictsWith(archived, false))
	})
}
