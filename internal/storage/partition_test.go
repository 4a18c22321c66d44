package storage_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestRevocationSpreadsWithoutALeader(t *testing.T) {
	c := startCluster(t, 3)
	file := c.publishBatches(c.Storage[0], 1).FileDigest
	c.waitForFullRedundancy(c.Storage...)
	c.JoinMember("cache", protocol.RoleCache)
	cacheReader := rpc.NewCacheClient(c.Reader.Identity)
	defer cacheReader.Close()
	cacheAddress, stopCache := c.startCache(1 << 20)
	require.NoError(t, c.downloadFile(cacheReader, cacheAddress, file, ""))
	informed := c.Storage[0]
	isolated := c.Storage[1]
	restarted := c.Storage[2]
	stopCache()
	isolated.Stop()
	restarted.Stop()
	// The revocation needs a majority, so one node misses it only by an old disk.
	rollBack := c.SaveDisk(isolated.Name)
	isolated.Restart()

	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.ReplaceKey,
		protocol.InviteRequest{Peer: c.Reader.Identity.Peer, TokenDigest: digest.Sum(nil)},
	)
	c.WaitUntil(func(t *assert.CollectT) {
		requireCode(t, protocol.CodeForbidden, c.downloadFile(c.Reader, informed.Address, file, ""))
	})
	c.StopAll()
	rollBack()
	isolated.Restart()
	cacheAddress, _ = c.startCache(1 << 20)
	require.NoError(
		t,
		c.downloadFile(c.Reader, isolated.Address, file, ""),
		"no running process knows of the revocation",
	)
	require.NoError(t, c.downloadFile(cacheReader, cacheAddress, file, ""))

	informed.Restart()
	c.WaitUntil(func(t *assert.CollectT) {
		require.Error(t, c.downloadFile(c.Reader, isolated.Address, file, ""))
		require.Error(t, c.downloadFile(cacheReader, cacheAddress, file, ""))
	})
	informed.Stop()
	isolated.Restart()
	c.requireAllFiles(isolated)
	restarted.Restart()
	require.Error(t, c.downloadFile(c.Reader, restarted.Address, file, ""), "the first request after a restart")
	c.requireAllFiles(restarted)
}

// serveEndlessCatalog replaces the coordinator with one that no node can catch up with.
func (c *testCluster) serveEndlessCatalog() {
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(
		router,
		protocol.GetCatalogChanges,
		func(ctx context.Context, _ protocol.Peer, _ protocol.CatalogRequest) (protocol.CatalogChanges, error) {
			return protocol.CatalogChanges{HasMore: true}, rpc.Sleep(ctx, waitInterval)
		},
	)
	identity := c.OpenClient(c.Coordinators[0].Name).Identity
	c.StartServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, identity.NewServerTLSConfig(), router)
	}, c.OpenListener(identity.Address))
}

func TestLaggingNodeDoesNotHoldAReadForItsSyncTimeout(t *testing.T) {
	for name, hasLeader := range map[string]bool{"far behind": true, "cut off": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			c.StopCoordinator(0)
			if hasLeader {
				c.serveEndlessCatalog()
			}
			c.WaitUntil(func(collect *assert.CollectT) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
				defer cancel()
				_, err := rpc.Call(
					ctx,
					c.Reader,
					c.Storage[0].Address,
					protocol.GetPage,
					protocol.PageRequest{Version: 1000},
				)
				require.ErrorContains(collect, err, "has not caught up")
			})
		})
	}
}
