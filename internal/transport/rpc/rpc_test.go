package rpc_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func acceptCall[Request, Response any](context.Context, protocol.Peer, Request) (response Response, err error) {
	return response, nil
}

func TestCallLeaderAbandonsAnUnresponsiveLeaderAfterAnElection(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 3)
	var leaderIndex atomic.Int64
	for index, server := range alliance.Coordinators {
		rpc.Handle(
			server.Router,
			protocol.WatchLeader,
			func(context.Context, protocol.Peer, protocol.Leader) (protocol.Leader, error) {
				return protocol.Leader{Address: alliance.Coordinators[leaderIndex.Load()].Address}, nil
			},
		)
		rpc.Handle(
			server.Router,
			protocol.GetLatest,
			func(ctx context.Context, _ protocol.Peer, _ protocol.LatestRequest) (protocol.CheckpointResponse, error) {
				if leader := leaderIndex.Load(); leader != int64(index) {
					return protocol.CheckpointResponse{}, &protocol.Error{
						Code:   protocol.CodeNotLeader,
						Leader: alliance.Coordinators[leader].Address,
					}
				}
				if leaderIndex.CompareAndSwap(0, 2) {
					<-ctx.Done()
				}
				return protocol.CheckpointResponse{Note: server.Address}, nil
			},
		)
	}
	response, err := rpc.CallLeader(t.Context(), alliance.Operator, protocol.GetLatest, protocol.LatestRequest{})
	require.NoError(t, err)
	require.Equal(t, alliance.Coordinators[2].Address, response.Note)
}

func TestRetryNeverReportsARefusalAfterAnUnknownOutcome(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodeUnavailable, protocol.CodeOverloaded} {
		ctx, cancel := context.WithCancel(t.Context())
		attemptCount := 0
		_, err := rpc.RetryTransient(ctx, func(context.Context) (int, error) {
			attemptCount++
			if attemptCount == 1 {
				return 0, errors.New("connection reset")
			}
			cancel()
			return 0, protocol.NewError(code, "refused")
		})
		cancel()
		require.Equal(t, protocol.CodeOutcomeUnknown, protocol.GetCode(err))
	}
}

func TestServerRefusesWrongRolesOversizedRequestsAndForeignCertificates(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 1)
	server := alliance.Coordinators[0]
	rpc.Handle(server.Router, protocol.AddTable, acceptCall)
	rpc.Handle(server.Router, protocol.GetAccount, acceptCall)
	addTable := func(client *rpc.Client, document string) error {
		_, err := rpc.Call(
			t.Context(),
			client,
			server.Address,
			protocol.AddTable,
			protocol.AddTableRequest{Schema: document},
		)
		return err
	}
	require.NoError(t, addTable(alliance.Operator, ""))
	require.Equal(
		t,
		protocol.CodeTooLarge,
		protocol.GetCode(addTable(alliance.Operator, strings.Repeat("x", rpc.MaxRequestSize))),
	)
	_, err := rpc.CallLeader(t.Context(), alliance.Operator, protocol.GetAccount, protocol.Empty{})
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))

	foreignOperator := rpctest.StartAlliance(t, 1).Operator
	require.ErrorContains(t, addTable(foreignOperator, ""), "no valid certificate of this alliance")
	authority, err := os.ReadFile(filepath.Join(alliance.Operator.Identity.Directory, "ca.pem"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(foreignOperator.Identity.Directory, "ca.pem"), authority, 0o600))
	trustingOperator, err := rpc.OpenClient(foreignOperator.Identity.Directory)
	require.NoError(t, err)
	require.Error(t, addTable(trustingOperator, ""))
}

func TestCallThatAProxyRefusesHasAKnownOutcome(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 1)
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	alliance.Operator.Identity.Proxy = proxy.URL
	client := rpc.NewClient(alliance.Operator.Identity)
	defer client.Close()
	_, err := rpc.Call(
		t.Context(),
		client,
		alliance.Coordinators[0].Address,
		protocol.AddTable,
		protocol.AddTableRequest{},
	)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
	require.ErrorContains(t, err, "the proxy answered 404")
}

func TestRetriesDuringAnOutageNeedFewConnections(t *testing.T) {
	const callCount, maxRetryCount = 64, 4
	alliance := rpctest.StartAlliance(t, 1)
	var requestCount, activeRetryCount atomic.Int64
	var hasLeader, hasExcessRetries atomic.Bool
	var attempted sync.Map
	endpoint := protocol.Endpoint[int, protocol.Empty](getName)
	rpc.Handle(alliance.Coordinators[0].Router, endpoint,
		func(_ context.Context, _ protocol.Peer, index int) (empty protocol.Empty, _ error) {
			if hasLeader.Load() {
				return empty, nil
			}
			if _, isRetry := attempted.LoadOrStore(index, nil); isRetry {
				defer activeRetryCount.Add(-1)
				hasExcessRetries.CompareAndSwap(false, activeRetryCount.Add(1) > maxRetryCount)
				time.Sleep(10 * time.Millisecond) // Concurrent retries overlap here.
			}
			hasLeader.CompareAndSwap(false, requestCount.Add(1) >= 3*callCount)
			return empty, protocol.NewError(protocol.CodeNotLeader, "no leader")
		})
	var calls errgroup.Group
	for index := range callCount {
		calls.Go(func() error {
			_, err := rpc.CallLeader(t.Context(), alliance.Operator, endpoint, index)
			return err
		})
	}
	require.NoError(t, calls.Wait())
	require.False(t, hasExcessRetries.Load())
}
