package storage_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load/netfault"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/profilestore"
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

// commitLargeRefusal adds about 1 MB to the log, as 600 releases do, and leaves the directory unchanged.
func (c *testCluster) commitLargeRefusal() {
	var values, columns []string
	for index := range 250 {
		values = append(values, fmt.Sprintf("v%060d", index))
	}
	for index := range 55 {
		columns = append(
			columns, fmt.Sprintf("{name: c%d, type: category, values: [%s]}", index, strings.Join(values, ",")))
	}
	request := protocol.AddTableRequest{Schema: fmt.Sprintf(
		"{name: %s, kind: table, one_row_per_patient: true, label: c0, columns: [%s]}",
		c.GetDirectory().Tables[0].Name, strings.Join(columns, ","))}
	// With the race detector, this call can outlast its timeout. A repeat only lengthens the log.
	c.WaitUntil(func(t *assert.CollectT) {
		_, err := rpc.CallLeader(c.t.Context(), c.OperatorClient, protocol.AddTable, request)
		require.Error(t, err)
		require.Equal(t, protocol.CodeConflict, protocol.ConvertError(err).Code, err)
	})
}

// See journal/bugs/operations/storage-catch-up-over-a-slow-link.md.
func TestStorageNodeCatchesUpOverASlowLink(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.Storage...)
	slow := c.Storage[2]
	network := netfault.NewNetwork()
	t.Cleanup(network.Close)
	for _, member := range slices.Concat(c.Coordinators, c.StorageNodes) {
		network.AddDestination(member.Address, netfault.NewHost(netfault.Link{}))
	}
	directory := c.GetProfileDirectory(slow.Name)
	profile, err := profilestore.Load(directory)
	require.NoError(t, err)
	profile.Proxy, err = network.StartProxy(netfault.NewHost(netfault.Link{MbitS: 1}))
	require.NoError(t, err)
	slow.Stop()
	require.NoError(t, profilestore.Save(directory, profile))
	slow.Restart()
	c.waitForFullRedundancy(slow)

	slow.Stop()
	c.commitLargeRefusal()
	slow.Restart()
	client := c.OpenClient(c.Coordinators[0].Name)
	isCaughtUp := func() bool {
		status, err := rpc.Call(t.Context(), client, slow.Address, protocol.GetStorageStatus, protocol.Empty{})
		return err == nil && status.IsFullyRedundant
	}
	require.Eventually(t, isCaughtUp, waitTimeout/2, waitInterval)
}

func TestRepairFinishesOnALinkThatIsTooSlowForTheShardTimeout(t *testing.T) {
	c := startCluster(t, 3)
	c.RowCount = 100_000
	for range 3 {
		c.publishBatches(c.Storage[0], 4)
	}
	c.waitForFullRedundancy(c.Storage...)
	slow := c.Storage[2]
	storedBytes := c.waitForStoredBytes(slow)

	// All shards together take 1.2 times the timeout.
	network := netfault.NewNetwork()
	t.Cleanup(network.Close)
	for _, member := range slices.Concat(c.Coordinators, c.StorageNodes) {
		network.AddDestination(member.Address, netfault.NewHost(netfault.Link{}))
	}
	link := netfault.Link{MbitS: float64(storedBytes) * 8e-6 / (1.2 * filestore.ShardTimeout.Seconds())}
	directory := c.GetProfileDirectory(slow.Name)
	profile, err := profilestore.Load(directory)
	require.NoError(t, err)
	profile.Proxy, err = network.StartProxy(netfault.NewHost(link))
	require.NoError(t, err)
	slow.Stop()
	require.NoError(t, profilestore.Save(directory, profile))
	require.NoError(t, os.RemoveAll(slow.DataDirectory))
	slow.Restart()

	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, storedBytes, c.getStatus(t, slow).StoredBytes) })
	c.Storage[0].Stop()
	c.Storage[1].Stop()
	c.requireAllFiles(slow)
}
