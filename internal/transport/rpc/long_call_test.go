package rpc_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func TestLongCallReportsProgressBeforeItsResponse(t *testing.T) {
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 1)
	server, progress := alliance.Coordinators[0], make(chan struct{})
	expected := []protocol.LostFile{{Description: "file"}}
	rpc.HandleLongCall(server.Router, protocol.ListVerifiedLostFiles,
		func(ctx context.Context, _ protocol.Peer, _ []protocol.Attempt) ([]protocol.LostFile, error) {
			select {
			case <-progress:
			case <-ctx.Done():
			}
			return expected, nil
		})
	ctx, cancel := context.WithTimeout(t.Context(), rpc.RetryTimeout)
	defer cancel()
	var once sync.Once
	ctx = idle.WithObserver(ctx, func(int) { once.Do(func() { close(progress) }) })
	files, err := rpc.Call(
		rpc.ObserveKeepalives(ctx), alliance.Operator, server.Address, protocol.ListVerifiedLostFiles, nil)
	require.NoError(t, err)
	require.Equal(t, expected, files)
}
