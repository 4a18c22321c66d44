package rpc_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/slowtest"
)

// See journal/bugs/operations/silent-coordinators-hide-unlisted-nodes.md.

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

func TestBusyClientWatchesMoreCoordinatorsThanCanFailWithTheLeader(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 5)
	leader := protocol.Leader{Address: alliance.Coordinators[0].Address}
	var watchCounts [5]atomic.Int64
	for index, server := range alliance.Coordinators {
		rpc.Handle(server.Router, protocol.WatchLeader,
			func(ctx context.Context, _ protocol.Peer, known protocol.Leader) (protocol.Leader, error) {
				if known == leader {
					watchCounts[index].Add(1)
					defer watchCounts[index].Add(-1)
					_ = rpc.Sleep(ctx, protocol.PollTimeout)
				}
				return leader, nil
			})
		rpc.Handle(server.Router, protocol.GetLatest,
			func(ctx context.Context, _ protocol.Peer, _ protocol.LatestRequest) (protocol.CheckpointResponse, error) {
				<-ctx.Done()
				return protocol.CheckpointResponse{}, ctx.Err()
			})
	}
	for expectedCount := 1; expectedCount <= 2; expectedCount++ {
		go func() {
			_, _ = rpc.CallLeader(t.Context(), alliance.Operator, protocol.GetLatest, protocol.LatestRequest{})
		}()
		matchCount := 0
		// Two polls also overlap for a moment when one follows the other.
		require.Eventually(t, func() bool {
			watchedCount := 0
			for index := 1; index < len(watchCounts); index++ {
				watchedCount += int(min(1, watchCounts[index].Load()))
			}
			if matchCount++; watchedCount != expectedCount {
				matchCount = 0
			}
			return matchCount == 10
		}, rpc.RetryTimeout, 10*time.Millisecond)
	}
}

// A new leader refuses calls for a moment, and the client then tries a random coordinator.
func TestCallReturnsFromASilentGuessWithoutWaitingForThePoll(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 3)
	leader := protocol.Leader{Address: alliance.Coordinators[0].Address}
	isWatched := make(chan struct{}, 1)
	var leaderCallCount, expiredPollCount atomic.Int64
	for _, server := range alliance.Coordinators {
		rpc.Handle(server.Router, protocol.WatchLeader,
			func(ctx context.Context, _ protocol.Peer, known protocol.Leader) (protocol.Leader, error) {
				if known == leader {
					select {
					case isWatched <- struct{}{}:
					default:
					}
					if rpc.Sleep(ctx, protocol.PollTimeout) == nil {
						expiredPollCount.Add(1)
					}
				}
				return leader, nil
			})
		rpc.Handle(
			server.Router,
			protocol.GetLatest,
			func(ctx context.Context, _ protocol.Peer, _ protocol.LatestRequest) (empty protocol.CheckpointResponse, _ error) {
				if server.Address != leader.Address {
					<-ctx.Done()
				} else if leaderCallCount.Add(1) == 1 {
					<-isWatched
					return empty, protocol.NewError(protocol.CodeUnavailable, "not leading yet")
				}
				return empty, ctx.Err()
			},
		)
	}
	_, err := rpc.CallLeader(t.Context(), alliance.Operator, protocol.GetLatest, protocol.LatestRequest{})
	require.NoError(t, err)
	require.Zero(t, expiredPollCount.Load())
}

// serveWithClockOffset serves a profile with an empty router, and verifies certificates at the time plus offset.
func serveWithClockOffset(t *testing.T, profileDirectory string, offset time.Duration) (address string) {
	identity, err := pki.LoadIdentity(profileDirectory)
	require.NoError(t, err)
	config := identity.NewServerTLSConfig()
	config.GetConfigForClient = nil
	config.Time = func() time.Time { return time.Now().Add(offset) }
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(t.Context(), listener, config, router) }()
	t.Cleanup(func() { require.NoError(t, <-serveError) })
	return listener.Addr().String()
}

func TestCallFailsOverFromANodeWithAWrongClock(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 1)
	leader := alliance.Coordinators[0]
	rpc.Handle(leader.Router, protocol.GetAccountPage, acceptCall[protocol.AccountPageRequest, protocol.Account])
	callFollowerFirst := func(offset time.Duration) error {
		directory := alliance.Operator.Identity.Directory
		follower := serveWithClockOffset(t, filepath.Join(filepath.Dir(directory), "coordinator-1"), offset)
		identity, err := pki.LoadIdentity(directory)
		require.NoError(t, err)
		identity.Coordinators = []string{follower}
		client := rpc.NewClient(identity)
		defer client.Close()
		client.SetCoordinators([]string{follower, leader.Address})
		_, err = rpc.CallLeader(t.Context(), client, protocol.GetAccountPage, protocol.AccountPageRequest{})
		return err
	}
	require.NoError(t, callFollowerFirst(0))
	// A connection reset can overtake the TLS alert, and is retried.
	for _, offset := range []time.Duration{-48 * time.Hour, -2 * pki.CertificateLifetime, 2 * pki.CertificateLifetime} {
		for range 20 {
			require.NoError(t, callFollowerFirst(offset), "offset %s", offset)
		}
	}
}

func TestIdleTimeoutEndsACallWithoutProgress(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"no response": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"stalled response": func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(writer, "prefix")
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		},
		"repeated errors": func(writer http.ResponseWriter, _ *http.Request) {
			rpc.WriteError(writer, protocol.NewError(protocol.CodeNotLeader, "no leader"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			alliance := rpctest.StartAlliance(t, 1)
			alliance.Coordinators[0].Router.Handle(protocol.GetLatest.Path, handler)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			defer time.AfterFunc(rpc.RetryTimeout/2, cancel).Stop()
			_, err := rpc.CallLeaderWithIdleTimeout(
				ctx, alliance.Operator, protocol.GetLatest, protocol.LatestRequest{}, 500*time.Millisecond)
			require.True(t, protocol.IsTransient(err), err)
			require.NoError(t, ctx.Err())
		})
	}
}

// See journal/bugs/operations/member-directory-over-a-slow-link.md.
func TestMemberGetsTheDirectoryOverASlowLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var requestCount atomic.Int64
	alliance.Coordinators[0].Router.HandleFunc(protocol.GetDirectory.Path,
		func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) > 1 {
				cancel() // The client has abandoned a response that was still arriving.
				return
			}
			rpctest.WriteSlowResponse(writer, request, protocol.Directory{Revision: 1}, 4*protocol.PollTimeout)
		})
	_, err := alliance.Operator.GetDirectory(ctx, 0)
	require.NoError(t, err)
}

func TestFailedCallGivesTheBestInformedExplanation(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var informedAddress atomic.Value // The first coordinator that is called has a quorum.
	var otherCallCount atomic.Int64
	for _, server := range alliance.Coordinators {
		rpc.Handle(server.Router, protocol.GetStatus,
			func(context.Context, protocol.Peer, protocol.Empty) (protocol.Status, error) {
				refusal := &protocol.Error{
					Code:              protocol.CodeNotLeader,
					Message:           "run restore",
					IsRecoveryBlocked: true,
				}
				if informedAddress.CompareAndSwap(nil, server.Address) {
					refusal.Message, refusal.IsConclusive = "run declare-lost", true
				} else if informedAddress.Load() == server.Address {
					refusal.IsRecoveryBlocked = false
				} else if otherCallCount.Add(1) == 2 {
					cancel()
				}
				return protocol.Status{}, refusal
			})
	}
	_, err := rpc.CallLeader(ctx, alliance.Operator, protocol.GetStatus, protocol.Empty{})
	require.ErrorContains(t, err, "run declare-lost")
}
