package coordinator_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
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
	var canSync atomic.Bool
	e.startLaggingArchive(canSync.Load)
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	calls.Go(func() {
		// The recall becomes version 1. The leader neither acknowledges nor signs it.
		recall := protocol.RecallRequest{RequestID: "1", Site: e.sites[0].Name, Reason: "test"}
		_, _ = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Recall, recall)
	})
	checkpointRequest := protocol.CheckpointRequest{Version: 1}
	pageRequest := protocol.PageRequest{Version: 1}
	indexRequest := protocol.LogIndexRequest{Table: "labs"} // The index of version 0 lists later recalls.
	leaderIndex := e.FindLeader()
	for index, node := range e.Coordinators {
		if index != leaderIndex {
			// A follower answers a storage node as soon as it has applied the version.
			callWithRetries(t, e.registrar.Client, node, protocol.GetCheckpoint, checkpointRequest)
		}
	}
	var reads sync.WaitGroup
	for _, node := range e.Coordinators {
		reads.Go(func() { assertTransientError(t, e.auditor, node, protocol.GetCheckpoint, checkpointRequest) })
		reads.Go(func() { assertTransientError(t, e.auditor, node, protocol.GetPage, pageRequest) })
		reads.Go(func() { assertTransientError(t, e.auditor, node, protocol.GetLogIndex, indexRequest) })
	}
	reads.Wait()

	canSync.Store(true)
	for _, node := range e.Coordinators {
		require.NotEmpty(t, callWithRetries(t, e.auditor, node, protocol.GetCheckpoint, checkpointRequest).Note)
		require.Len(t, callWithRetries(t, e.auditor, node, protocol.GetPage, pageRequest).Leaves, 1)
		require.Len(t, callWithRetries(t, e.auditor, node, protocol.GetLogIndex, indexRequest).RecallIndexes, 1)
	}
}

func callWithRetries[Request, Response any](
	t *testing.T, client *rpc.Client, node protocol.Node,
	endpoint protocol.Endpoint[Request, Response], request Request,
) Response {
	t.Helper()
	response, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) (Response, error) {
		return rpc.Call(ctx, client, node.Address, endpoint, request)
	})
	require.NoError(t, err)
	return response
}

func assertTransientError[Request, Response any](
	t *testing.T, client *rpc.Client, node protocol.Node,
	endpoint protocol.Endpoint[Request, Response], request Request,
) {
	t.Helper()
	for range 2 { // A refusal must not let its repeat succeed.
		_, err := rpc.Call(t.Context(), client, node.Address, endpoint, request)
		assert.True(t, protocol.IsTransient(err), "%s at %s returned error %v", endpoint.Path, node.Name, err)
	}
}

// pauseArchiveAtMembershipChange lets the archive sync only while the coordinators are the founding ones.
func (e *exchange) pauseArchiveAtMembershipChange() {
	e.startLaggingArchive(func() bool {
		group, err := rpc.CallLeader(e.t.Context(), e.OperatorClient, protocol.GetCoordinators, protocol.Empty{})
		return err == nil && len(group.Members) == len(e.Coordinators)
	})
}

func TestCoordinatorRemovalWaitsForTheArchives(t *testing.T) {
	e := startExchange(t, 3, 7)
	e.pauseArchiveAtMembershipChange()
	leaderIndex := e.FindLeader()
	leader, removed := e.Coordinators[leaderIndex], e.Coordinators[(leaderIndex+1)%len(e.Coordinators)]
	_, err := rpc.Call(t.Context(), e.OperatorClient, leader.Address, protocol.RemoveCoordinator, removed)
	group := coordinatortest.Call(t, e.OperatorClient, protocol.GetCoordinators, protocol.Empty{})
	require.NotContains(t, group.Members, removed)
	require.Equal(t, protocol.CodeOutcomeUnknown, protocol.GetCode(err), "no archive has the removal")
	assertTransientError(t, e.OperatorClient, leader, protocol.RemoveCoordinator, removed)
}

func TestCoordinatorAdditionWaitsForTheArchives(t *testing.T) {
	e := startExchange(t, 3, 7)
	e.pauseArchiveAtMembershipChange()
	leader := e.Coordinators[e.FindLeader()]
	host, _, err := net.SplitHostPort(leader.Address)
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", net.JoinHostPort(host, "0"))
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	added := protocol.Node{Name: "added", Address: listener.Addr().String()}
	_, err = rpc.Call(t.Context(), e.OperatorClient, leader.Address, protocol.AddCoordinator, added)
	group := coordinatortest.Call(t, e.OperatorClient, protocol.GetCoordinators, protocol.Empty{})
	require.Contains(t, group.Members, added)
	require.Equal(t, protocol.CodeOutcomeUnknown, protocol.GetCode(err), "no archive has the addition")
}
