package coordinator_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// startLaggingArchive polls as the only storage node until the test ends, so that the leader keeps waiting
// for it. It reports a frame as synced only if canSync returns true after the frame has arrived.
func (e *exchange) startLaggingArchive(canSync func() bool) {
	stopStorageNode := e.runStorageNode()
	e.waitForArchive()
	ctx := e.t.Context()
	end, err := rpc.Call(ctx, e.OpenClient(e.Coordinators[0].Name), e.StorageNodes[0].Address,
		protocol.GetArchivePosition, protocol.Empty{})
	require.NoError(e.t, err)
	var polls sync.WaitGroup
	e.t.Cleanup(polls.Wait)
	polls.Go(func() {
		for rpc.Sleep(ctx, 10*time.Millisecond) == nil {
			request := protocol.ArchiveRequest{Archive: end, SyncedIndex: end.Index, IsImmediate: true}
			response, err := rpc.CallLeader(ctx, e.registrar.Client, protocol.PollArchive, request)
			if err != nil || response.Frame == nil || !canSync() {
				continue
			}
			for frame, err := range archive.ReadFrames(bytes.NewReader(response.Frame)) {
				if err == nil {
					end = frame.End
				}
			}
		}
	})
	stopStorageNode()
}

func TestFollowerSignsNoVersionThatTheArchivesLack(t *testing.T) {
	e := startExchange(t, 3, 7)
	e.startLaggingArchive(func() bool { return false })
	isSigned := func() bool {
		return slices.ContainsFunc(e.Coordinators, func(node protocol.Node) bool {
			request := protocol.CheckpointRequest{Version: 1}
			_, err := rpc.Call(t.Context(), e.auditor, node.Address, protocol.GetCheckpoint, request)
			return err == nil
		})
	}
	require.False(t, isSigned(), "the pool log must be empty")
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	calls.Go(func() {
		// The recall becomes version 1. The leader neither acknowledges nor signs it.
		recall := protocol.RecallRequest{RequestID: "1", Site: e.sites[0].Name, Reason: "test"}
		_, _ = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Recall, recall)
	})
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Never(t, isSigned, time.Minute, 10*time.Millisecond)
	})
}

func TestCoordinatorRemovalWaitsForTheArchives(t *testing.T) {
	e := startExchange(t, 3, 7)
	removed := e.Coordinators[(e.FindLeader()+1)%len(e.Coordinators)]
	e.startLaggingArchive(func() bool {
		group, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.GetCoordinators, protocol.Empty{})
		return err == nil && slices.Contains(group.Members, removed)
	})
	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.RemoveCoordinator, removed)
	group := coordinatortest.Call(t, e.OperatorClient, protocol.GetCoordinators, protocol.Empty{})
	require.NotContains(t, group.Members, removed)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Error(t, err, "the removal of %s was acknowledged, but no archive has it", removed.Name)
	})
}
