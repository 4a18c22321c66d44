package storage

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func TestNodeIsFullyRedundantUnderALeaderThatServesNoArchive(t *testing.T) {
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	router := alliance.Coordinators[0].Router
	rpc.Handle(router, protocol.GetDirectory,
		func(ctx context.Context, _ protocol.Peer, _ protocol.DirectoryRequest) (protocol.Directory, error) {
			nodes := []protocol.Node{{Name: "storage-1", Address: listener.Addr().String()}}
			return protocol.Directory{Revision: 1, StorageNodes: nodes}, rpc.Sleep(ctx, 10*time.Millisecond)
		})
	rpc.Handle(router, protocol.GetCatalogChanges,
		func(context.Context, protocol.Peer, protocol.CatalogRequest) (protocol.CatalogChanges, error) {
			return protocol.CatalogChanges{}, nil
		})
	node, err := Open(filepath.Join(filepath.Dir(alliance.Operator.Identity.Directory), "storage-1"), Options{})
	require.NoError(t, err)
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { assert.NoError(t, node.Run(t.Context(), listener)) })

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := node.getStatus(t.Context(), protocol.Peer{}, protocol.Empty{})
		require.NoError(collect, err)
		require.True(collect, status.IsFullyRedundant)
	}, time.Minute, 50*time.Millisecond)
}
