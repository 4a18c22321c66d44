package storagebench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// BenchmarkWrite measures durable writes of a 0.5 MB file. cirrus-publish adds the inspection,
// the Parquet encoding and the panel's signed scores to cirrus-store.
func BenchmarkWrite(b *testing.B) {
	for _, clientCount := range []int{1, 16} {
		b.Run(
			fmt.Sprintf("clients=%d/cirrus-store", clientCount),
			func(b *testing.B) { measureUnscreenedWrites(b, clientCount) },
		)
		b.Run(fmt.Sprintf("clients=%d/cirrus-publish", clientCount), func(b *testing.B) {
			e := startExchange(b, 16, storage.Options{})
			runClients(b, clientCount, func(clientIndex int) func(int) error {
				upload := e.newUploader(clientIndex)
				return func(number int) error {
					_, err := upload(number, false)
					return err
				}
			})
		})
		b.Run(
			fmt.Sprintf("clients=%d/nats-default", clientCount),
			func(b *testing.B) { measureNATSWrites(b, clientCount, 1, 128<<10) },
		)
		// Each client has its own bucket, and so its own Raft group, and each object is one message.
		b.Run(
			fmt.Sprintf("clients=%d/nats-tuned", clientCount),
			func(b *testing.B) { measureNATSWrites(b, clientCount, clientCount, 768<<10) },
		)
	}
}

// measureUnscreenedWrites gives each storage node a second listener, whose handler does what an
// upload does apart from screening: it hashes the body, stores it and registers a signed release.
func measureUnscreenedWrites(b *testing.B, clientCount int) {
	e := startExchange(b, 16, storage.Options{})
	e.stopValidators()
	addresses := make([]string, nodeCount)
	for index := range addresses {
		addresses[index] = serveUnscreenedWrites(b, e, index)
	}
	runClients(b, clientCount, func(clientIndex int) func(int) error {
		site := e.sites[clientIndex]
		file := batchfile.Encode(e.template)
		return func(number int) error {
			binary.LittleEndian.PutUint64(file, uint64(number))
			manifest := ledgertest.NewManifest(site.Name, site.Table, fmt.Sprint(number))
			manifest.ContentDigest = digest.Sum(file)
			header := http.Header{protocol.ManifestHeader: {rpc.EncodeHeader(protocol.Sign(site.SigningKey, manifest))}}
			response, err := site.Client.Send(
				b.Context(),
				http.MethodPost,
				addresses[number%nodeCount],
				protocol.UploadRoute.Path,
				header,
				bytes.NewReader(file),
			)
			if err != nil {
				return err
			}
			return rpc.ReadResponse(response, new(protocol.Release))
		}
	})
}

func serveUnscreenedWrites(b *testing.B, e *exchange, nodeIndex int) (address string) {
	client := e.OpenClient(e.StorageNodes[nodeIndex].Name)
	directory := e.GetDirectory()
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	registrar := e.NewRegistrar()
	registrar.Client = client
	router.HandleRoute(
		http.MethodPost,
		protocol.UploadRoute,
		func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
			var manifest protocol.Signed[protocol.Manifest]
			content := bufferpool.Get(int(request.ContentLength))
			err := errors.Join(
				rpc.DecodeHeader(request.Header, protocol.ManifestHeader, &manifest),
				filecache.ReadBody(writer, request.Body, content),
			)
			if err != nil {
				return err
			}
			file := filecache.NewFile(content)
			defer file.Release()
			return e.Storage[nodeIndex].Server.StoreFile(
				request.Context(),
				file,
				func(ctx context.Context, layout protocol.Layout) error {
					registration := ledgertest.NewRegistration(directory, manifest)
					registration.Layout = layout
					release, err := registrar.SubmitRegistration(ctx, registration)
					if err == nil {
						rpc.WriteResponse(writer, request, release)
					}
					return err
				},
			)
		},
	)
	return serveHandler(b, client, router)
}

func serveHandler(b *testing.B, node *rpc.Client, handler http.Handler) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	startServer(b, func(ctx context.Context) error {
		return rpc.Serve(ctx, listener, node.Identity.NewServerTLSConfig(), handler)
	})
	return listener.Addr().String()
}

func measureNATSWrites(b *testing.B, clientCount, bucketCount int, chunkSize uint32) {
	servers, identity := startNATS(b)
	buckets := make([]jetstream.ObjectStore, clientCount)
	for index := range buckets {
		buckets[index] = openBucket(b, servers[index%nodeCount], identity, fmt.Sprint("batches-", index%bucketCount))
	}
	file := batchfile.Encode(newRandomBatch())
	runClients(b, clientCount, func(clientIndex int) func(int) error {
		return func(number int) error {
			metadata := jetstream.ObjectMeta{
				Name: fmt.Sprint(number),
				Opts: &jetstream.ObjectMetaOptions{ChunkSize: chunkSize},
			}
			_, err := buckets[clientIndex].Put(b.Context(), metadata, bytes.NewReader(file))
			return err
		}
	})
}

func startNATS(b *testing.B) (servers []*server.Server, identity *pki.Identity) {
	directory := b.TempDir()
	genesis, err := pki.CreateAlliance(
		directory,
		[]string{"127.0.0.1:1"},
		[]string{"127.0.0.1:2"},
	) // Only for certificates.
	require.NoError(b, err)
	identity, err = pki.LoadIdentity(filepath.Join(directory, genesis.StorageNodes[0].Name))
	require.NoError(b, err)
	serverConfig := identity.NewServerTLSConfig()
	clientConfig := identity.NewClientTLSConfig(pki.NodeServerName)
	serverConfig.RootCAs = clientConfig.RootCAs
	serverConfig.GetClientCertificate = clientConfig.GetClientCertificate

	var routes []*url.URL
	var listeners []net.Listener
	for range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		listeners, routes = append(
			listeners,
			listener,
		), append(
			routes,
			&url.URL{Scheme: "nats", Host: listener.Addr().String()},
		)
	}
	for index, listener := range listeners {
		require.NoError(b, listener.Close())
		started, err := server.NewServer(&server.Options{
			ServerName: fmt.Sprint(
				"nats-",
				index,
			),
			Host:       "127.0.0.1",
			Port:       server.RANDOM_PORT,
			NoLog:      true,
			NoSigs:     true,
			TLSConfig:  serverConfig,
			JetStream:  true,
			StoreDir:   b.TempDir(),
			SyncAlways: true,
			Routes:     routes,
			Cluster: server.ClusterOpts{
				Name:      "peer",
				Host:      "127.0.0.1",
				Port:      listener.Addr().(*net.TCPAddr).Port,
				TLSConfig: serverConfig,
			},
		})
		require.NoError(b, err)
		started.Start()
		b.Cleanup(started.Shutdown)
		servers = append(servers, started)
	}
	return servers, identity
}

func openBucket(
	b *testing.B,
	target *server.Server,
	identity *pki.Identity,
	name string,
) (bucket jetstream.ObjectStore) {
	require.True(b, target.ReadyForConnections(time.Minute))
	connection, err := nats.Connect(target.ClientURL(), nats.Secure(identity.NewClientTLSConfig(pki.NodeServerName)))
	require.NoError(b, err)
	b.Cleanup(connection.Close)
	stream, err := jetstream.New(connection, jetstream.WithDefaultTimeout(time.Minute))
	require.NoError(b, err)
	require.EventuallyWithT(b, func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(b.Context(), 2*time.Second)
		defer cancel()
		bucket, err = stream.CreateObjectStore(ctx, jetstream.ObjectStoreConfig{Bucket: name, Replicas: nodeCount})
		require.NoError(t, err)
		_, err = bucket.PutString(ctx, "warm-up", "content")
		require.NoError(t, err)
	}, time.Minute, 200*time.Millisecond)
	return bucket
}
