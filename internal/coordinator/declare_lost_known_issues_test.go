package coordinator_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/recovery/declare-lost-removes-a-running-leader.md.
func TestDeclareLostRefusesALeaderThatOnlyItsFollowersReach(t *testing.T) {
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 4)
	leaderAddress := coordinatortest.DrawAddress() // The operator's connections to it fail.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isDeclared atomic.Bool
	// This coordinator has restarted and cannot reach the leader either, so it accepts the declaration.
	alliance.Coordinators[0].Router.HandleFunc(protocol.DeclareLost.Path,
		func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get(protocol.DryRunHeader) == "" {
				isDeclared.Store(true)
				cancel()
			}
			rpctest.WriteSlowResponse(writer, request, protocol.Empty{}, 0)
		})
	for _, follower := range alliance.Coordinators[1:] {
		follower.Router.HandleFunc(protocol.DeclareLost.Path, func(writer http.ResponseWriter, _ *http.Request) {
			rpc.WriteError(writer, protocol.NewError(protocol.CodeNotReady, "this follower waits for no coordinator"))
		})
		follower.Router.HandleFunc(protocol.GetCoordinators.Path, func(writer http.ResponseWriter, _ *http.Request) {
			rpc.WriteError(writer, &protocol.Error{Code: protocol.CodeNotLeader, Leader: leaderAddress})
		})
	}

	require.Error(t, coordinator.DeclareLost(ctx, alliance.Operator, []string{"coordinator-5"}))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, isDeclared.Load()) })
}

// interruptDeclaration returns the declaration of a command that passed its dry run, and was then interrupted.
func interruptDeclaration(t *testing.T, c *coordinatortest.Cluster, names []string) *delayedRequest {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var delayed atomic.Pointer[delayedRequest]
	router := rpc.NewRouter(nil)
	router.HandleFunc(protocol.DeclareLost.Path, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(protocol.DryRunHeader) != "" {
			rpctest.WriteSlowResponse(writer, request, protocol.Empty{}, 0)
		} else if body, err := io.ReadAll(request.Body); err == nil {
			delayed.Store(&delayedRequest{request.Header.Clone(), body})
			cancel()
		}
	})
	listener, err := net.Listen("tcp", coordinatortest.DrawAddress())
	require.NoError(t, err)
	tlsConfig := c.OpenClient(c.Coordinators[0].Name).Identity.NewServerTLSConfig()
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(ctx, listener, tlsConfig, router) }()
	operator := c.OpenClient(c.Operator)
	operator.SetCoordinators([]string{listener.Addr().String()})
	require.Error(t, coordinator.DeclareLost(ctx, operator, names))
	require.NotNil(t, delayed.Load())
	require.NoError(t, <-serveError)
	return delayed.Load()
}

// See journal/bugs/recovery/delayed-declare-lost.md.
func TestRefusedRepeatEndsAnInterruptedDeclaration(t *testing.T) {
	t.Parallel()
	c := coordinatortest.StartWithoutStorage(t, 5, 1)
	c.JoinMember("reader", protocol.RoleReader)
	storageNode := c.OpenClient(c.StorageNodes[0].Name)
	for _, node := range c.Coordinators {
		require.Eventually(t, func() bool {
			directory, err := rpc.Call(
				t.Context(), storageNode, node.Address, protocol.CopyDirectory, protocol.DirectoryRequest{})
			return err == nil && directory.Revision >= c.GetDirectory().Revision
		}, time.Minute, 10*time.Millisecond)
	}
	for index := range c.Coordinators {
		c.StopCoordinator(index)
	}
	names := []string{c.Coordinators[3].Name}
	request := interruptDeclaration(t, c, names)
	for index := range 3 {
		c.RestartCoordinator(index)
	}
	require.ErrorContains(t, coordinator.DeclareLost(t.Context(), c.OperatorClient, names), "does not answer either")

	c.RestartCoordinator(4)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	isAccepted := false
	for !isAccepted && rpc.Sleep(ctx, 10*time.Millisecond) == nil {
		response, err := c.OperatorClient.Send(ctx, http.MethodPost, c.Coordinators[0].Address,
			protocol.DeclareLost.Path, request.header.Clone(), bytes.NewReader(request.body))
		isAccepted = err == nil && response.Body.Close() == nil
	}
	isRemoved := false
	for !isRemoved && rpc.Sleep(ctx, 10*time.Millisecond) == nil {
		group, err := rpc.CallLeader(ctx, c.OperatorClient, protocol.GetCoordinators, protocol.Empty{})
		isRemoved = err == nil && !slices.Contains(protocol.ListNames(group.Members), names[0])
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, isRemoved) })
}
