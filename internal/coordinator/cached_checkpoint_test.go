package coordinator_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/new-leader-serves-a-cached-unarchived-checkpoint.md.
func TestNewLeaderServesNoCachedCheckpointThatTheArchivesLack(t *testing.T) {
	e := startExchange(t, 3, 7)
	polls := make(chan struct{})
	e.startLaggingArchive(func() bool {
		select {
		case polls <- struct{}{}:
		default:
		}
		return false
	})
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	calls.Go(func() {
		// The recall becomes version 1, which the archive never syncs.
		recall := protocol.RecallRequest{RequestID: "1", Site: e.sites[0].Name, Reason: "test"}
		_, _ = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Recall, recall)
	})
	leaderIndex := e.FindLeader()
	for index, node := range e.Coordinators {
		if index != leaderIndex {
			// This call waits until the follower has applied version 1. KnownVersion gives it another cache key.
			callWithRetries(t, e.registrar.Client, node, protocol.GetCheckpoint,
				protocol.CheckpointRequest{Version: 1, KnownVersion: 1})
			assertTransientError(t, e.auditor, node, protocol.GetCheckpoint, protocol.CheckpointRequest{Version: 1})
		}
	}
	e.StopCoordinator(leaderIndex)

	newLeader := e.Coordinators[e.FindLeader()]
	// A leader waits for an archive that has polled it. The first response may come from its predecessor.
	<-polls
	<-polls
	latest, err := rpc.Call(t.Context(), e.auditor, newLeader.Address, protocol.GetLatest, protocol.LatestRequest{})
	require.Error(t, err, "%s signed a version that no archive has: %q", newLeader.Name, latest.Note)
}
