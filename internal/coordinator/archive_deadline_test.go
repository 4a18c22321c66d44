package coordinator_test

import (
	"bufio"
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/protocol"
)

// startWithoutStorageNodes returns an exchange at the latest cluster version that has no release, and whose
// coordinators no storage node has called since their start.
func startWithoutStorageNodes(t *testing.T, coordinatorCount int) *exchange {
	e, stopFunctions := startCoordinatorsWithArchives(t, coordinatorCount, 1)
	require.Eventually(t, func() bool {
		return e.GetDirectory().HasClusterVersion(protocol.ClusterVersion4)
	}, time.Minute, 10*time.Millisecond)
	stopFunctions[0]()
	e.restartAllCoordinators()
	return e
}

// findUnconfirmedLeader is FindLeader for a ledger that no storage node has confirmed. It waits for the driver.
func (e *exchange) findUnconfirmedLeader(excludedIndex int) (leaderIndex int) {
	require.Eventually(e.t, func() bool {
		for index, server := range e.Servers {
			if index != excludedIndex && server.HasDriver() {
				leaderIndex = index
				return true
			}
		}
		return false
	}, time.Minute, 10*time.Millisecond)
	return leaderIndex
}

// readArchiveSync stops the coordinator at index and returns its replica's archiveSync. Otherwise only the
// duration of a call shows a deadline.
func (e *exchange) readArchiveSync(index int) reflect.Value {
	e.StopCoordinator(index)
	return reflect.ValueOf(e.Servers[index]).Elem().FieldByName("replica").Elem().FieldByName("archiveSync")
}

// See journal/bugs/recovery/leader-removal-not-archived.md.
func TestFormerFollowerExpectsArchivesWithoutACall(t *testing.T) {
	t.Parallel()
	e := startWithoutStorageNodes(t, 3)
	firstIndex := e.findUnconfirmedLeader(-1)
	for _, server := range e.Servers {
		require.Eventually(t, server.HasRecoveredUnderLeader, time.Minute, 10*time.Millisecond)
	}
	e.StopCoordinator(firstIndex)

	require.Positive(t, e.readArchiveSync(e.findUnconfirmedLeader(firstIndex)).FieldByName("deadline").Int())
}

// See journal/bugs/recovery/leader-removal-not-archived.md.
func TestFirstLeaderExpectsArchivesOnlyAfterACall(t *testing.T) {
	for name, hasCall := range map[string]bool{"with a call": true, "without a call": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := startWithoutStorageNodes(t, 1)
			e.findUnconfirmedLeader(-1)
			if hasCall {
				e.ConfirmHistory()
			}
			e.Servers[0].ExpectArchives() // A sole voter wins its election before any call can arrive.

			require.Equal(t, hasCall, e.readArchiveSync(0).FieldByName("deadline").Int() > 0)
		})
	}
}

// See journal/bugs/recovery/paused-leader-skips-the-archives.md.
func TestLongPollExtendsTheArchiveDeadline(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 2)
	require.Eventually(t, func() bool { return !e.getArchiveEnd(0).IsZero() }, time.Minute, 10*time.Millisecond)
	end := e.getArchiveEnd(0)
	stopFunctions[0]()
	stopFunctions[1]()
	longPoller, reference := e.StorageNodes[0].Name, e.StorageNodes[1].Name
	client := e.OpenClient(longPoller)
	for isLongPoll := false; !isLongPoll; {
		// The leader holds an empty poll for PollTimeout. An attempt counts only if the reference node's deadline
		// started within that time, so a slow machine repeats it.
		startTime, isInsidePoll := time.Now(), make(chan bool, 1)
		time.AfterFunc(protocol.PollTimeout/2, func() {
			e.Servers[0].RecordArchivePoll(reference)
			isInsidePoll <- time.Since(startTime) < protocol.PollTimeout
		})
		poll := protocol.ArchiveRequest{Archive: end, SyncedIndex: end.Index}
		response := coordinatortest.Call(t, client, protocol.PollArchive, poll)
		isLongPoll = <-isInsidePoll && response.Frame == nil
		for frame, err := range archive.ReadFrames(bufio.NewReader(bytes.NewReader(response.Frame))) {
			require.NoError(t, err)
			end = frame.End
		}
	}

	followers := e.readArchiveSync(0).FieldByName("followers")
	getDeadline := func(name string) int64 {
		return followers.MapIndex(reflect.ValueOf(name)).FieldByName("deadline").Int()
	}
	require.GreaterOrEqual(t, getDeadline(longPoller), getDeadline(reference))
}
