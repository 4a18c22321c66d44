package transfer

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func TestDownloadLimitFallsAfterSlowFailuresAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limit downloadLimit
		for range 16 {
			require.NoError(t, limit.acquireSlot(t.Context()))
		}
		startTime := time.Now()
		require.False(t, limit.recordFailure(startTime), "a node that crashes is no sign of a slow link")
		time.Sleep(minTransferStallTimeout)
		for range 12 {
			require.True(t, limit.recordFailure(startTime))
			limit.releaseSlot()
		}
		require.Equal(t, 4, limit.maxCount)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, limit.acquireSlot(ctx), context.DeadlineExceeded)
		go func() { assert.NoError(t, limit.acquireSlot(t.Context())) }()
		limit.recordSuccess(startTime, minSpareByteRate)
		synctest.Wait()
		require.Equal(t, 4, limit.activeCount)
		limit.recordSuccess(startTime, 10*minSpareByteRate)
		synctest.Wait()
		require.Equal(t, 5, limit.activeCount)
	})
}

func TestConcurrentDownloadsLeaveATricklingNode(t *testing.T) {
	content := make([]byte, 2*chunkSize)
	alliance := rpctest.StartAlliance(t, 2)
	nodes := NewNodes(alliance.Operator)
	nodes.SetAddresses([]string{alliance.StorageNodes[0].Address, alliance.StorageNodes[1].Address})
	tricklingAddress := nodes.rankAddresses(nodes.routeRead(digest.Sum(content)))[0]
	for _, server := range alliance.StorageNodes {
		server.Router.HandleRoute(http.MethodGet, protocol.FileRoute,
			func(writer http.ResponseWriter, _ *http.Request, _ protocol.Peer) error {
				writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
				if server.Address != tricklingAddress {
					_, err := writer.Write(content)
					return err
				}
				for http.NewResponseController(writer).Flush() == nil {
					_, _ = writer.Write(content[:1])
					time.Sleep(100 * time.Millisecond)
				}
				return nil
			})
	}
	var downloads sync.WaitGroup
	for range 16 {
		downloads.Go(func() {
			_, err := nodes.DownloadFile(t.Context(), digest.Sum(content), nil)
			assert.NoError(t, err)
		})
	}
	downloads.Wait()
	require.Zero(t, nodes.downloads.activeCount)
}

type countedConnection struct {
	net.Conn
	recordClose func()
}

func (c countedConnection) Close() error {
	c.recordClose()
	return c.Conn.Close()
}

func TestDownloadsAndTheirHedgesUseABoundedNumberOfConnections(t *testing.T) {
	content := []byte("file")
	alliance := rpctest.StartAlliance(t, 3)
	nodes := NewNodes(alliance.Operator)
	var addresses []string
	var openCount atomic.Int32
	var hasHedged atomic.Bool
	alliance.Operator.Identity.DialConnection = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := link.DialConnection(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if openCount.Add(1) == maxDownloadConnectionCount {
			hasHedged.Store(true)
		}
		return countedConnection{connection, sync.OnceFunc(func() { openCount.Add(-1) })}, nil
	}
	released := make(chan struct{})
	for _, server := range alliance.StorageNodes {
		addresses = append(addresses, server.Address)
		server.Router.HandleRoute(http.MethodGet, protocol.FileRoute,
			func(writer http.ResponseWriter, _ *http.Request, _ protocol.Peer) error {
				<-released
				_, err := writer.Write(content)
				return err
			})
	}
	nodes.SetAddresses(addresses)
	var downloads sync.WaitGroup
	for range 2 * maxDownloadConnectionCount {
		downloads.Go(func() {
			_, err := nodes.DownloadFile(t.Context(), digest.Sum(content), nil)
			assert.NoError(t, err)
		})
	}
	assert.Eventually(t, hasHedged.Load, time.Minute, time.Millisecond)
	time.Sleep(2 * minReadDelay)
	assert.Eventually(t, func() bool { return openCount.Load() <= maxDownloadConnectionCount },
		minReadDelay, time.Millisecond)
	close(released)
	downloads.Wait()
}

func TestDownloadLimitRecoversIfEachConnectionIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, connectionByteRate, downloadSeconds = 16, minSpareByteRate / 2, 4
		var limit downloadLimit
		for range workerCount {
			require.NoError(t, limit.acquireSlot(t.Context()))
		}
		outageTime := time.Now()
		time.Sleep(minTransferStallTimeout)
		for range workerCount {
			limit.recordFailure(outageTime)
			limit.releaseSlot()
		}

		// The link has no total limit, so the number of downloads does not affect their duration.
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		for range workerCount {
			workers.Go(func() {
				for ctx.Err() == nil && limit.acquireSlot(ctx) == nil {
					startTime := time.Now()
					time.Sleep(downloadSeconds * time.Second)
					limit.recordSuccess(startTime, downloadSeconds*connectionByteRate)
					limit.releaseSlot()
				}
			})
		}
		time.Sleep(time.Hour)
		synctest.Wait()
		limit.mutex.Lock()
		activeCount := limit.activeCount
		limit.mutex.Unlock()
		cancel()
		workers.Wait()
		require.Equal(t, workerCount, activeCount)
	})
}
