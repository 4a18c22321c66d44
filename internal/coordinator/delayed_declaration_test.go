package coordinator_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// See journal/bugs/recovery/delayed-declare-lost.md.

type delayedRequest struct {
	header http.Header
	body   []byte
}

// recordDeclaration gives the operator another address of the first coordinator, which only records the request.
func recordDeclaration(t *testing.T, c *coordinatortest.Cluster) *atomic.Pointer[delayedRequest] {
	var delayed atomic.Pointer[delayedRequest]
	router := rpc.NewRouter(nil)
	router.HandleFunc(protocol.DeclareLost.Path, func(writer http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil {
			delayed.Store(&delayedRequest{request.Header.Clone(), body})
		}
		rpc.WriteError(writer, protocol.NewError(protocol.CodeOutcomeUnknown, "the request is delayed"))
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	tlsConfig := c.OpenClient(c.Coordinators[0].Name).Identity.NewServerTLSConfig()
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(t.Context(), listener, tlsConfig, router) }()
	t.Cleanup(func() { require.NoError(t, <-serveError) })
	c.OperatorClient.SetCoordinators(append(rpc.ListAddresses(c.Coordinators), listener.Addr().String()))
	return &delayed
}

func TestDelayedCopyOfARefusedDeclarationHasNoEffect(t *testing.T) {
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
	for index := range 3 {
		c.RestartCoordinator(index)
	}
	address, names := c.Coordinators[0].Address, []string{c.Coordinators[3].Name}
	delayed := recordDeclaration(t, c)
	require.ErrorContains(t, coordinator.DeclareLost(t.Context(), c.OperatorClient, names), "does not answer either")

	c.RestartCoordinator(4)
	request := delayed.Load()
	require.NotNil(t, request)
	require.Eventually(t, func() bool {
		response, err := c.OperatorClient.Send(t.Context(), http.MethodPost, address, protocol.DeclareLost.Path,
			request.header.Clone(), bytes.NewReader(request.body))
		return err == nil && response.Body.Close() == nil
	}, time.Minute, 10*time.Millisecond)

	// A coordinator that has recorded a declaration accepts every repeat of it.
	c.RestartCoordinator(3)
	require.Eventually(t, func() bool {
		_, err := rpc.CallDryRun(t.Context(), c.OperatorClient, address, protocol.DeclareLost, names)
		return protocol.GetCode(err) == protocol.CodeNotReady
	}, time.Minute, 10*time.Millisecond)
}

func TestDeclarationThatIsRefusedAfterItsDryRunHasAnUnknownOutcome(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 2)
	for index, code := range []protocol.Code{protocol.CodeOutcomeUnknown, protocol.CodeConflict} {
		alliance.Coordinators[index].Router.HandleFunc(protocol.DeclareLost.Path,
			func(writer http.ResponseWriter, request *http.Request) {
				if request.Header.Get(protocol.DryRunHeader) != "" {
					rpctest.WriteSlowResponse(writer, request, protocol.Empty{}, 0)
				} else {
					rpc.WriteError(writer, protocol.NewError(code, "test"))
				}
			})
	}
	err := coordinator.DeclareLost(t.Context(), alliance.Operator, []string{"coordinator-3"})
	require.Equal(t, protocol.CodeOutcomeUnknown, protocol.GetCode(err))
}
