package rpc_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

var getName = protocol.Endpoint[protocol.Empty, string]{
	Route: protocol.Route{Path: "/name", Roles: []protocol.Role{protocol.RoleOperator}},
}

// startNamedNodes starts storage nodes that answer getName. The operator's connections reach the node whose index
// is in resolvedIndex, whatever the address.
func startNamedNodes(t *testing.T) (_ rpctest.Alliance, resolvedIndex, requestCount *atomic.Int32) {
	alliance := rpctest.StartAlliance(t, 2)
	resolvedIndex, requestCount = new(atomic.Int32), new(atomic.Int32)
	for _, node := range alliance.StorageNodes {
		rpc.Handle(node.Router, getName, func(context.Context, protocol.Peer, protocol.Empty) (string, error) {
			requestCount.Add(1)
			return node.Name, nil
		})
	}
	alliance.Operator.Identity.DialConnection = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return link.DialConnection(ctx, network, alliance.StorageNodes[resolvedIndex.Load()].Address)
	}
	return alliance, resolvedIndex, requestCount
}

func TestCallNodeReachesOnlyTheNamedNode(t *testing.T) {
	alliance, resolvedIndex, requestCount := startNamedNodes(t)
	expected := alliance.StorageNodes[1].Node
	// This leaves an idle connection from the expected address to the other node.
	name, err := rpc.Call(t.Context(), alliance.Operator, expected.Address, getName, protocol.Empty{})
	require.NoError(t, err)
	require.Equal(t, "storage-1", name)

	_, err = rpc.CallNode(t.Context(), alliance.Operator, expected, getName, protocol.Empty{})
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
	require.ErrorContains(t, err, `it is storage "storage-1"; expected "storage-2"`)
	require.EqualValues(t, 1, requestCount.Load())

	resolvedIndex.Store(1)
	name, err = rpc.CallNode(t.Context(), alliance.Operator, expected, getName, protocol.Empty{})
	require.NoError(t, err)
	require.Equal(t, expected.Name, name)
}

func TestCallReusesOnlyAConnectionToTheDialedHost(t *testing.T) {
	// The certificates name 127.0.0.1.
	for address, expectedName := range map[string]string{"127.0.0.1:1": "storage-1", "other.test:1": "storage-2"} {
		alliance, resolvedIndex, _ := startNamedNodes(t)
		var name string
		for range 3 {
			var err error
			name, err = rpc.Call(t.Context(), alliance.Operator, address, getName, protocol.Empty{})
			require.NoError(t, err)
			resolvedIndex.Store(1)
		}
		require.Equal(t, expectedName, name, address)
	}
}
