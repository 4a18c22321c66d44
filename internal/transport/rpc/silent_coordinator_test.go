package rpc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// See journal/bugs/recovery/silent-coordinators-hide-unlisted-nodes.md.

func TestShortCallsLeaveASilentCoordinatorWithoutWatchLeader(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 2)
	var silentAddress atomic.Value // The first coordinator that is called stays silent.
	for _, server := range alliance.Coordinators {
		rpc.Handle(server.Router, protocol.GetLatest,
			func(ctx context.Context, _ protocol.Peer, _ protocol.LatestRequest) (protocol.CheckpointResponse, error) {
				silentAddress.CompareAndSwap(nil, server.Address)
				if silentAddress.Load() == server.Address {
					<-ctx.Done()
				}
				return protocol.CheckpointResponse{}, ctx.Err()
			})
	}
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err := rpc.CallLeader(ctx, alliance.Operator, protocol.GetLatest, protocol.LatestRequest{})
		return err == nil
	}, time.Minute, time.Millisecond)
}

func TestLeaderSearchRepeatsARefusedPollWhileAnotherIsPending(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 2)
	// refusalCount counts the second coordinator's polls since the last one of the silent coordinator began.
	var refusalCount atomic.Int64
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for index, server := range alliance.Coordinators {
		rpc.Handle(server.Router, protocol.WatchLeader,
			func(ctx context.Context, _ protocol.Peer, _ protocol.Leader) (protocol.Leader, error) {
				if index == 0 {
					refusalCount.Store(0)
					<-ctx.Done()
				} else if refusalCount.Add(1) == 3 {
					cancel()
				}
				return protocol.Leader{}, protocol.NewError(protocol.CodeUnavailable, "not started")
			})
		rpc.Handle(server.Router, protocol.GetLatest,
			func(ctx context.Context, _ protocol.Peer, _ protocol.LatestRequest) (protocol.CheckpointResponse, error) {
				<-ctx.Done()
				return protocol.CheckpointResponse{}, ctx.Err()
			})
	}
	_, err := rpc.CallLeader(ctx, alliance.Operator, protocol.GetLatest, protocol.LatestRequest{})
	require.Error(t, err)
	require.ErrorIs(t, ctx.Err(), context.Canceled, "each poll waited for the silent coordinator")
}
