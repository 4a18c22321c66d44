package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/restore-on-another-host-lowers-directory-revision.md.
func TestCopyOfAnUnknownLostRestoreLiftsNoSuspension(t *testing.T) {
	tracker, _ := startTracker(t)
	lost, resumed := newRestoredDirectories()
	tracker.installDirectory(resumed, tracker.GetSnapshot())
	require.NoError(t, tracker.installCopy(lost))

	_, err := tracker.FindMember(t.Context(), reader)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}
