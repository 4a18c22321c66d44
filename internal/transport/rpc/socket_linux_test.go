package rpc_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func TestSocketReportsAResponseUntilTheClientHasReceivedIt(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 1)
	sockets := make(chan rpc.Socket, 1)
	server := alliance.StorageNodes[0]
	route := protocol.Route{Path: "/large", Roles: []protocol.Role{protocol.RoleOperator}}
	server.Router.HandleRoute(
		http.MethodGet,
		route,
		func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
			sockets <- rpc.GetSocket(request.Context())
			_, err := writer.Write(make([]byte, 64<<20))
			return err
		},
	)
	response, err := alliance.Operator.Send(t.Context(), http.MethodGet, server.Address, route.Path, nil, nil)
	require.NoError(t, err)
	socket := <-sockets
	require.Eventually(
		t,
		func() bool { return socket.GetState().HasUnacknowledgedBytes },
		time.Minute,
		time.Millisecond,
	)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Eventually(
		t,
		func() bool { return !socket.GetState().HasUnacknowledgedBytes },
		time.Minute,
		time.Millisecond,
	)
}
