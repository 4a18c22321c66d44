package storage_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// A request without WaitForChange is linearizable, and waits for every block that a saturated leader has queued.
func TestLaggingCatalogCatchesUpWithoutLinearizableReads(t *testing.T) {
	c := startCluster(t, 1)
	c.StopCoordinator(0)
	var pollCount atomic.Int64
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetCatalogChanges,
		func(ctx context.Context, _ protocol.Peer, request protocol.CatalogRequest) (protocol.CatalogChanges, error) {
			if request.WaitForChange {
				pollCount.Add(1)
			}
			return protocol.CatalogChanges{HasMore: true}, rpc.Sleep(ctx, waitInterval)
		})
	identity := c.OpenClient(c.Coordinators[0].Name).Identity
	c.StartServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, identity.NewServerTLSConfig(), router)
	}, c.OpenListener(identity.Address))
	c.WaitUntil(func(t *assert.CollectT) { require.GreaterOrEqual(t, pollCount.Load(), int64(10)) })
}
