package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/paused-leader-skips-the-archives.md.
func TestLeaderWaitsForTheArchivesAfterItsOwnPause(t *testing.T) {
	const syncedIndex = 1
	var timeout time.Duration
	synctest.Test(t, func(t *testing.T) {
		var replica Replica
		directory := &protocol.Directory{StorageNodes: []protocol.Node{{Name: "storage-1"}}}
		replica.RecordArchiveSync("storage-1", syncedIndex, directory)
		require.Positive(t, replica.archiveSync.getTimeout(syncedIndex+1))

		// The clock advances while no goroutine of the replica runs, as under SIGSTOP.
		time.Sleep(archiveAbsenceTimeout + time.Second)
		timeout = replica.archiveSync.getTimeout(syncedIndex + 1)
	})
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Positive(t, timeout, "the leader does not wait for an entry that no archive has")
	})
}
