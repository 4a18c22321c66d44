package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/restore-on-another-host-lowers-directory-revision.md.
func TestTrackerFollowsALaterRestoreWithAnEarlierClock(t *testing.T) {
	tracker, served := startTracker(t)
	// ledger.BeginRestore derives both Revision and RestoreID from the clock of its host.
	const correctTimeMs, fastTimeMs = 1_000_000, 1_120_000
	unfinished, resumed := newDirectory(fastTimeMs+1, false), newDirectory(correctTimeMs+3, true)
	unfinished.RestoreID, unfinished.IsRestoring = fastTimeMs, true
	resumed.RestoreID = correctTimeMs
	for _, directory := range []*protocol.Directory{unfinished, resumed} {
		served.Store(directory)
		require.Eventually(t, func() bool { return tracker.Refresh(t.Context()) == nil }, time.Minute, time.Millisecond)
	}

	_, err := tracker.FindMember(t.Context(), reader)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}
