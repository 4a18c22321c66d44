package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// The assertion is a lower bound, so a slow machine cannot fail it.
func TestNewLeaderWaitsForTheFirstPollOfTheArchives(t *testing.T) {
	const archiveFailoverTimeout = time.Second
	e := startExchange(t, 3, 7)
	stopStorageNode := e.runStorageNode()
	e.waitForArchive()
	stopStorageNode()
	leaderIndex := e.FindLeader()
	lastLeaderlessTime := time.Now()
	e.StopCoordinator(leaderIndex)

	require.Eventually(t, func() bool {
		startTime := time.Now()
		for index, node := range e.Coordinators {
			if index == leaderIndex {
				continue
			}
			_, err := rpc.Call(t.Context(), e.auditor, node.Address, protocol.GetLatest, protocol.LatestRequest{})
			if protocol.GetCode(err) != protocol.CodeNotLeader || protocol.ConvertError(err).Leader == node.Address {
				return true
			}
		}
		lastLeaderlessTime = startTime
		return false
	}, time.Minute, 10*time.Millisecond)

	recall := protocol.RecallRequest{RequestID: "1", Site: e.sites[0].Name, Reason: "test"}
	coordinatortest.Call(t, e.OperatorClient, protocol.Recall, recall)
	require.GreaterOrEqual(t, time.Since(lastLeaderlessTime), archiveFailoverTimeout)
}

// See journal/bugs/recovery/leader-removal-not-archived.md. The assertion is a lower bound, so a slow machine cannot fail it.
func TestLeaderRemovalWaitsForTheFirstPollOfTheArchives(t *testing.T) {
	t.Parallel()
	// The timeout of 3 s starts at the last tick before the election, which counts for at most 0.2 s.
	const minWaitDuration = 2800 * time.Millisecond
	cluster := coordinatortest.StartWithoutStorage(t, 3, 1)
	e := &exchange{Cluster: cluster, t: t, registrar: cluster.NewRegistrar()}
	stopStorageNode := e.runStorageNode()
	e.waitForArchive()
	stopStorageNode()                               // The next leader gets no poll before it answers.
	e.InviteMember("auditor", protocol.RoleAuditor) // This command outlasts the current leader's timeout.

	removed := e.Coordinators[e.FindLeader()]
	startTime := time.Now()
	coordinatortest.Call(t, e.OperatorClient, protocol.RemoveCoordinator, removed)
	require.GreaterOrEqual(t, time.Since(startTime), minWaitDuration)
}
