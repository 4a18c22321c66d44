package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/paused-leader-skips-the-archives.md.
func TestLeaderWaitsForTheArchivesAfterItsOwnPause(t *testing.T) {
	const syncedIndex = 1
	var timeout time.Duration
	synctest.Test(t, func(t *testing.T) {
		var replica Replica
		directory := &protocol.Directory{StorageNodes: []protocol.Node{{Name: "storage-1"}}}
		replica.RecordArchiveSync("storage-1", syncedIndex, directory)
		require.Positive(t, replica.archiveSync.getTimeout(syncedIndex+1))

		replica.archiveSync.advanceClock() // A pause is measured from the preceding tick.
		// The clock advances while no goroutine of the replica runs, as under SIGSTOP.
		time.Sleep(archiveAbsenceTimeout + time.Second)
		replica.archiveSync.advanceClock()
		timeout = replica.archiveSync.getTimeout(syncedIndex + 1)
	})
	require.Positive(t, timeout, "the leader does not wait for an entry that no archive has")
}

func TestArchiveTimeoutRunsFromTheEndOfALongPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncedIndex = 1
		var replica Replica
		runTicks := func(duration time.Duration) {
			for range duration / core.TickInterval {
				time.Sleep(core.TickInterval)
				replica.archiveSync.advanceClock()
			}
		}
		directory := &protocol.Directory{StorageNodes: []protocol.Node{{Name: "storage-1"}}}
		replica.RecordArchiveSync("storage-1", syncedIndex, directory)
		runTicks(protocol.PollTimeout)
		replica.ExtendArchiveDeadline("storage-1")
		runTicks(archiveAbsenceTimeout - core.TickInterval)
		require.Positive(t, replica.archiveSync.getTimeout(syncedIndex+1))
		runTicks(core.TickInterval)
		require.LessOrEqual(t, replica.archiveSync.getTimeout(syncedIndex+1), time.Duration(0))
	})
}
