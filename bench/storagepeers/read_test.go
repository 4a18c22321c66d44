package storagebench

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/transfer"
)

const (
	readerCount = 16
	fileCount   = 128
)

// BenchmarkRead measures verified downloads of 0.5 MB files, always with the product's client.
func BenchmarkRead(b *testing.B) {
	b.Run("cached", func(b *testing.B) {
		_, nodes, digests := publishFiles(b, storage.Options{})
		measureReads(b, nodes, digests)
	})
	b.Run("assembled", func(b *testing.B) {
		_, nodes, digests := publishFiles(b, storage.Options{CacheSize: 1})
		measureReads(b, nodes, digests)
	})
	b.Run("file-server", func(b *testing.B) {
		e, nodes, digests := publishFiles(b, storage.Options{})
		directory := b.TempDir()
		for _, fileDigest := range digests {
			content, err := nodes.DownloadFile(b.Context(), fileDigest, nil)
			path := filepath.Join(directory, rpc.ExpandPath(protocol.FileRoute, fileDigest))
			require.NoError(
				b,
				errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)),
			)
		}
		server := httptest.NewUnstartedServer(http.FileServer(http.Dir(directory)))
		server.TLS = e.OpenClient(e.StorageNodes[0].Name).Identity.NewServerTLSConfig()
		server.StartTLS()
		defer server.Close()
		nodes.SetAddresses([]string{server.Listener.Addr().String()})
		measureReads(b, nodes, digests)
	})
}

func publishFiles(b *testing.B, options storage.Options) (e *exchange, nodes *transfer.Nodes, digests []digest.Digest) {
	e = startExchange(b, 6, options)
	nodes = e.connectNodes(e.JoinMember("reader", protocol.RoleReader))
	upload := e.newUploader(0)
	for number := range fileCount {
		release, err := upload(number, false)
		require.NoError(b, err)
		release, err = e.sites[0].WaitForVerdict(b.Context(), release.ReleaseID)
		require.NoError(b, err)
		_, err = nodes.DownloadFile(b.Context(), release.FileDigest, nil)
		require.NoError(b, err, release.Reason)
		digests = append(digests, release.FileDigest)
	}
	return e, nodes, digests
}

func measureReads(b *testing.B, nodes *transfer.Nodes, digests []digest.Digest) {
	runClients(b, readerCount, func(int) func(int) error {
		var buffer []byte
		return func(index int) (err error) {
			buffer, err = nodes.DownloadFile(b.Context(), digests[index%len(digests)], buffer)
			return err
		}
	})
}
