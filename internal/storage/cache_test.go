package storage_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/cache"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/transfer"
)

func (c *testCluster) startCache(diskSize int64) (address string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	server, err := cache.Open(c.GetProfileDirectory("cache"), cache.Options{DiskSize: diskSize})
	require.NoError(c.t, err)
	return listener.Addr().String(), c.StartServer(server.Run, listener)
}

func TestCacheServesPoolFilesWithoutStorageNodes(t *testing.T) {
	c := startCluster(t, 1)
	file := c.publishBatches(c.Storage[0], 1).FileDigest
	c.JoinMember("cache", protocol.RoleCache)
	reader := rpc.NewCacheClient(c.Reader.Identity)
	cacheDirectory := filepath.Join(c.GetProfileDirectory("cache"), profilestore.DataDirectory, "files-v2")
	defer reader.Close()
	address, stop := c.startCache(1 << 20)
	require.NoError(t, c.downloadFile(reader, address, file, ""))
	requireCode(t, protocol.CodeForbidden, c.downloadFile(reader, address, c.acknowledged[0], ""))
	page, err := rpc.Call(t.Context(), reader, address, protocol.GetPage, protocol.PageRequest{Version: 1})
	require.NoError(t, err)
	require.Len(t, page.Leaves, 1)
	flipBits(t, cacheDirectory)
	require.NoError(t, c.downloadFile(reader, address, file, ""))
	stop()

	c.Storage[0].Stop()
	address, stop = c.startCache(1 << 20)
	require.NoError(t, c.downloadFile(reader, address, file, ""))
	stop()

	c.startCache(1)
	entries, err := os.ReadDir(cacheDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestCacheReportsProgressOfASlowDownload(t *testing.T) {
	c := startCluster(t, 1)
	file := c.publishBatches(c.Storage[0], 1).FileDigest
	c.JoinMember("cache", protocol.RoleCache)
	address, _ := c.startCache(0)
	reader := rpc.NewCacheClient(c.Reader.Identity)
	defer reader.Close()

	c.Storage[0].IsPaused.Store(true)
	ctx := httptrace.WithClientTrace(
		t.Context(),
		&httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
			c.Storage[0].IsPaused.Store(false)
			return nil
		}},
	)
	content, err := downloadPath(ctx, reader, address, rpc.ExpandPath(protocol.FileRoute, file), "")
	require.NoError(t, err)
	require.Equal(t, file, digest.Sum(content))
}

func TestReaderBypassesASuspendedCache(t *testing.T) {
	c := startCluster(t, 1)
	release := c.publishBatches(c.Storage[0], 1)
	member := c.JoinMember("cache", protocol.RoleCache)
	address, _ := c.startCache(0)
	c.setReaderCache(address)
	coordinatortest.Call(t, c.OperatorClient, protocol.SetSuspension,
		protocol.Suspension{Name: "cache", IsSuspended: true, Reason: "test"})
	c.WaitUntil(func(t *assert.CollectT) {
		requireCode(t, protocol.CodeForbidden, c.downloadFile(member, c.Storage[0].Address, release.FileDigest, ""))
	})
	_, batches := c.openView(c.openPool(), client.Selection{Kind: client.ViewPublished})
	// A new client has not demoted the cache yet.
	_, err := c.openPool().ReadFile(t.Context(), batches[0].Entry, nil)
	require.NoError(t, err)
}

// startStalledNode replaces the first storage node with one that knows the entries of files, and sends no file.
func (c *testCluster) startStalledNode(files ...digest.Digest) (downloads chan digest.Digest) {
	entries := map[digest.Digest]protocol.FoundEntry{}
	for _, file := range files {
		found, err := rpc.Call(c.t.Context(), c.Reader, c.Storage[0].Address, protocol.FindEntry,
			protocol.FileRequest{FileDigest: file})
		require.NoError(c.t, err)
		entries[file] = found
	}
	c.Storage[0].Stop()
	downloads = make(chan digest.Digest, 1024)
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.FindEntry,
		func(_ context.Context, _ protocol.Peer, request protocol.FileRequest) (protocol.FoundEntry, error) {
			return entries[request.FileDigest], nil
		})
	router.HandleRoute(http.MethodGet, protocol.FileRoute,
		func(_ http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
			file, _ := rpc.ParsePathDigest(request, "digest")
			downloads <- file
			<-request.Context().Done()
			return errWithheld
		})
	identity := c.OpenClient(c.Storage[0].Name).Identity
	c.StartServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, identity.NewServerTLSConfig(), router)
	}, c.OpenListener(c.Storage[0].Address))
	return downloads
}

func TestReaderLeavesACacheWhoseDownloadStalls(t *testing.T) {
	c := startCluster(t, 1)
	file := c.publishBatches(c.Storage[0], 1).FileDigest
	content, err := downloadPath(
		t.Context(),
		c.Reader,
		c.Storage[0].Address,
		rpc.ExpandPath(protocol.FileRoute, file),
		"",
	)
	require.NoError(t, err)
	c.JoinMember("cache", protocol.RoleCache)
	c.startStalledNode(file)
	cacheAddress, _ := c.startCache(0)
	c.setReaderCache(cacheAddress)

	// Only the reader knows of this node.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var requestCount atomic.Int64
	identity := c.OpenClient(c.Storage[0].Name).Identity
	c.StartServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, identity.NewServerTLSConfig(),
			http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				requestCount.Add(1)
				writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
				_, _ = writer.Write(content)
			}))
	}, listener)
	nodes := transfer.NewNodes(c.OpenClient("reader"))
	defer nodes.Close()
	nodes.SetAddresses([]string{listener.Addr().String()})
	// The cache gives up its own download after rpc.RetryTimeout.
	ctx, cancel := context.WithTimeout(t.Context(), rpc.RetryTimeout*3/4)
	defer cancel()
	_, err = nodes.DownloadFile(ctx, file, nil)
	require.NoError(t, err)
	require.Positive(t, requestCount.Load())
}

func TestCacheReservesTheSizeOfEachFile(t *testing.T) {
	c := startCluster(t, 1)
	var files []digest.Digest
	var fileSize int64
	for _, site := range c.Sites[:3] {
		release := c.publishUpload(c.Storage[0], c.NewUpload(site))
		files = append(files, release.FileDigest)
		fileSize = release.FileSize
	}
	c.JoinMember("cache", protocol.RoleCache)
	downloads := c.startStalledNode(files...)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, err := cache.Open(c.GetProfileDirectory("cache"), cache.Options{MemorySize: fileSize * 5 / 2})
	require.NoError(t, err)
	c.StartServer(server.Run, listener)
	reader := rpc.NewCacheClient(c.Reader.Identity)
	defer reader.Close()

	results := make(chan error, len(files))
	for _, file := range files {
		go func() { results <- c.downloadFile(reader, listener.Addr().String(), file, "") }()
	}
	requireCode(t, protocol.CodeOverloaded, <-results)
	started := map[digest.Digest]bool{}
	for len(started) < 2 {
		select {
		case file := <-downloads:
			started[file] = true
		case err := <-results:
			require.Fail(t, "two files fit, but only one download started", "%v", err)
		}
	}
}

func TestNewProfileReadsWithoutCoordinators(t *testing.T) {
	c := startCluster(t, 1)
	number := c.publishBatches(c.Storage[0], 1).Version
	c.JoinMember("cache", protocol.RoleCache)
	address, _ := c.startCache(0)
	c.setReaderCache(address)
	require.NoError(t, client.SaveAddresses(t.Context(), c.GetProfileDirectory("auditor")))
	cacheClient := rpc.NewCacheClient(c.Reader.Identity)
	defer cacheClient.Close()
	c.WaitUntil(func(collect *assert.CollectT) {
		_, err := rpc.Call(t.Context(), cacheClient, address, protocol.GetPage, protocol.PageRequest{Version: number})
		require.NoError(collect, err)
	})
	c.StopCoordinator(0)
	for _, name := range []string{"reader", "auditor"} {
		pool, err := client.Open(c.GetProfileDirectory(name))
		require.NoError(t, err)
		t.Cleanup(pool.Close)
		_, err = openPinnedView(t.Context(), pool, number, client.ViewPublished)
		require.NoError(t, err, name)
	}
}
