// Package rpctest serves test handlers on loopback under a real alliance's certificates.
package rpctest

import (
	"context"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Server is a running node whose Router has no routes yet.
type Server struct {
	protocol.Node
	Router *rpc.Router
}

// Alliance is a set of running servers, and the operator's client.
type Alliance struct {
	Coordinators, StorageNodes []Server
	Operator                   *rpc.Client
}

// StartAlliance starts nodeCount servers of each kind, and stops them when the test ends.
func StartAlliance(t *testing.T, nodeCount int) Alliance {
	listeners := make([]net.Listener, 2*nodeCount)
	addresses := make([]string, 2*nodeCount)
	for index := range listeners {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners[index], addresses[index] = listener, listener.Addr().String()
	}
	directory := t.TempDir()
	genesis, err := pki.CreateAlliance(directory, addresses[:nodeCount], addresses[nodeCount:])
	require.NoError(t, err)

	var servers []Server
	for index, node := range slices.Concat(genesis.Coordinators, genesis.StorageNodes) {
		identity, err := pki.LoadIdentity(filepath.Join(directory, node.Name))
		require.NoError(t, err)
		router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
		serveError := make(chan error, 1)
		go func() { serveError <- rpc.Serve(t.Context(), listeners[index], identity.NewServerTLSConfig(), router) }()
		t.Cleanup(func() { require.NoError(t, <-serveError) })
		servers = append(servers, Server{node, router})
	}
	operator, err := rpc.OpenClient(filepath.Join(directory, pki.OperatorName))
	require.NoError(t, err)
	t.Cleanup(operator.Close)
	return Alliance{servers[:nodeCount], servers[nodeCount:], operator}
}
