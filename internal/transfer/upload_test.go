package transfer

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/rpc/rpctest"
)

// startScriptedNode returns the client of a node that answers its requests with handlers, in order.
func startScriptedNode(t *testing.T, method string, route protocol.Route, handlers ...rpc.RouteHandler) *Nodes {
	alliance := rpctest.StartAlliance(t, 1)
	var requestCount atomic.Int64
	alliance.StorageNodes[0].Router.HandleRoute(method, route, func(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
		return handlers[min(int(requestCount.Add(1)), len(handlers))-1](writer, request, peer)
	})
	nodes := NewNodes(alliance.Operator)
	nodes.SetAddresses([]string{alliance.StorageNodes[0].Address})
	return nodes
}

func newFailingHandler(code protocol.Code) rpc.RouteHandler {
	return func(_ http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
		_, err := io.Copy(io.Discard, request.Body)
		return errors.Join(err, protocol.NewError(code, "scripted failure"))
	}
}

func TestRefusalAfterALostAcknowledgementLeavesTheOutcomeUnknown(t *testing.T) {
	route := protocol.Route{Path: protocol.UploadRoute.Path, Roles: []protocol.Role{protocol.RoleOperator}}
	for _, codes := range []struct{ first, second, expected protocol.Code }{
		{protocol.CodeOutcomeUnknown, protocol.CodeForbidden, protocol.CodeOutcomeUnknown},
		{protocol.CodeOutcomeUnknown, protocol.CodeNotReady, protocol.CodeOutcomeUnknown},
		{protocol.CodeOutcomeUnknown, protocol.CodeConflict, protocol.CodeConflict},
		{protocol.CodeUnavailable, protocol.CodeForbidden, protocol.CodeForbidden},
	} {
		nodes := startScriptedNode(t, http.MethodPost, route, newFailingHandler(codes.first), newFailingHandler(codes.second))
		_, err := nodes.UploadBatch(t.Context(), protocol.Signed[protocol.Manifest]{}, []byte("content"))
		require.Equal(t, codes.expected, protocol.GetCode(err), "%+v: %v", codes, err)
	}
}

func TestAnUploadIsDeclinedOnlyAFewTimes(t *testing.T) {
	route := protocol.Route{Path: protocol.UploadRoute.Path, Roles: []protocol.Role{protocol.RoleOperator}}
	var declineCount atomic.Int64
	nodes := startScriptedNode(t, http.MethodPost, route, func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
		if request.Header.Get(protocol.AlternativeHeader) != "" {
			declineCount.Add(1)
			return &protocol.Error{Code: protocol.CodeUnavailable, IsDeclined: true}
		}
		rpc.WriteResponse(writer, request, protocol.Release{})
		return nil
	})
	_, err := nodes.UploadBatch(t.Context(), protocol.Signed[protocol.Manifest]{}, []byte("content"))
	require.NoError(t, err)
	require.EqualValues(t, maxDeclineCount, declineCount.Load())
	require.Empty(t, nodes.demotedUntil)
}
