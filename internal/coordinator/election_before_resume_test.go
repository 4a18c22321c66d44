package coordinator_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/election-before-resume-skips-the-archives.md.
func TestLeaderElectedBeforeResumeWaitsForTheArchives(t *testing.T) {
	e := startExchange(t, 3, 7)
	stopStorageNode := e.runStorageNode()
	e.waitForArchive()
	e.loseAndRestore(e.downloadBackup())
	e.RestartCoordinator(1)
	e.RestartCoordinator(2)
	e.waitForCatchUp()
	require.Eventually(t, func() bool {
		return len(coordinatortest.Call(t, e.OperatorClient, protocol.GetCoordinators, protocol.Empty{}).Learners) == 0
	}, time.Minute, 10*time.Millisecond)
	e.waitForArchive()
	stopStorageNode() // The next leader gets no poll before it answers.

	e.StopCoordinator(e.FindLeader())
	e.setSuspension("auditor", true)
	leaderIndex := e.FindLeader()
	e.StopCoordinator(leaderIndex)
	// Only the duration of a call shows the wait, so the test reads the deadline of the stopped replica.
	replica := reflect.ValueOf(e.Servers[leaderIndex]).Elem().FieldByName("replica").Elem()
	deadline := replica.FieldByName("archiveSync").FieldByName("deadline").Int()
	require.Positive(t, deadline, "the new leader did not wait for the first poll of the archives")
}
