package storage_test

import (
	"net"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/cache"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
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
	cacheDirectory := filepath.Join(c.GetProfileDirectory("cache"), pki.DataDirectory, "files-v2")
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
