package storagebench

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/batchfile"
	"cirrus.example/cirrus/internal/pki"
	"cirrus.example/cirrus/internal/storage"
)

// BenchmarkWrite measures durable writes of a 0.5 MB file. The Cirrus figure also includes the
// inspection, the Parquet encoding, the ledger and the panel's signed scores.
func BenchmarkWrite(b *testing.B) {
	for _, clientCount := range []int{1, 16} {
		b.Run(fmt.Sprintf("clients=%d/cirrus", clientCount), func(b *testing.B) {
			e := startExchange(b, 16, storage.Options{})
			runClients(b, clientCount, func(clientIndex int) func(int) error {
				upload := e.newUploader(clientIndex)
				return func(number int) error {
					_, err := upload(number, false)
					return err
				}
			})
		})
		b.Run(fmt.Sprintf("clients=%d/nats-default", clientCount), func(b *testing.B) { measureNATSWrites(b, clientCount, 1, 128<<10) })
		// Each client has its own bucket, and so its own Raft group, and each object is one message.
		b.Run(fmt.Sprintf("clients=%d/nats-tuned", clientCount), func(b *testing.B) { measureNATSWrites(b, clientCount, clientCount, 768<<10) })
	}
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
			metadata := jetstream.ObjectMeta{Name: fmt.Sprint(number), Opts: &jetstream.ObjectMetaOptions{ChunkSize: chunkSize}}
			_, err := buckets[clientIndex].Put(b.Context(), metadata, bytes.NewReader(file))
			return err
		}
	})
}

func startNATS(b *testing.B) (servers []*server.Server, identity *pki.Identity) {
	directory := b.TempDir()
	genesis, err := pki.CreateAlliance(directory, []string{"127.0.0.1:1"}, []string{"127.0.0.1:2"}) // Only for certificates.
	require.NoError(b, err)
	identity, err = pki.LoadIdentity(filepath.Join(directory, genesis.StorageNodes[0].Name))
	require.NoError(b, err)
	serverConfig, clientConfig := identity.NewServerTLSConfig(), identity.NewClientTLSConfig(pki.NodeServerName)
	serverConfig.RootCAs, serverConfig.GetClientCertificate = clientConfig.RootCAs, clientConfig.GetClientCertificate

	var routes []*url.URL
	var listeners []net.Listener
	for range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		listeners, routes = append(listeners, listener), append(routes, &url.URL{Scheme: "nats", Host: listener.Addr().String()})
	}
	for index, listener := range listeners {
		require.NoError(b, listener.Close())
		started, err := server.NewServer(&server.Options{
			ServerName: fmt.Sprint("nats-", index), Host: "127.0.0.1", Port: server.RANDOM_PORT, NoLog: true, NoSigs: true,
			TLSConfig: serverConfig, JetStream: true, StoreDir: b.TempDir(), SyncAlways: true, Routes: routes,
			Cluster: server.ClusterOpts{Name: "peer", Host: "127.0.0.1", Port: listener.Addr().(*net.TCPAddr).Port, TLSConfig: serverConfig},
		})
		require.NoError(b, err)
		started.Start()
		b.Cleanup(started.Shutdown)
		servers = append(servers, started)
	}
	return servers, identity
}

func openBucket(b *testing.B, target *server.Server, identity *pki.Identity, name string) (bucket jetstream.ObjectStore) {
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
