package storage_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

type skipCommand struct {
	sender   string
	attempts []protocol.Attempt
}

// interceptSkips restarts the coordinator behind a proxy for the operator and the storage nodes. The proxy passes
// each SkipLostFiles command to recordSkip instead of the coordinator.
func (c *testCluster) interceptSkips(recordSkip func(skipCommand)) (backendAddress string) {
	c.StopCoordinator(0)
	server, err := coordinator.Open(c.GetProfileDirectory(c.Coordinators[0].Name), nil)
	require.NoError(c.t, err)
	backend := c.openListener(coordinatortest.DrawAddress())
	c.startServer(server.Run, backend)

	proxies := map[string]http.Handler{}
	for _, name := range append(protocol.ListNames(c.StorageNodes), c.Operator) {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: backend.Addr().String()})
		tlsConfig := c.OpenClient(name).Identity.NewClientTLSConfig(pki.NodeServerName)
		transport := &http.Transport{TLSClientConfig: tlsConfig}
		c.t.Cleanup(transport.CloseIdleConnections)
		proxy.Transport, proxy.FlushInterval = transport, -1
		proxies[name] = proxy
	}
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.SkipLostFiles,
		func(_ context.Context, sender protocol.Peer, attempts []protocol.Attempt) (protocol.Empty, error) {
			recordSkip(skipCommand{sender.Name, attempts})
			return protocol.Empty{}, nil
		})
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch proxy := proxies[request.TLS.PeerCertificates[0].Subject.CommonName]; {
		case request.URL.Path == protocol.SkipLostFiles.Path:
			router.ServeHTTP(writer, request)
		case proxy != nil:
			proxy.ServeHTTP(writer, request)
		default:
			rpc.WriteError(writer, errWithheld)
		}
	})
	identity := c.OpenClient(c.Coordinators[0].Name).Identity
	c.startServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, identity.NewServerTLSConfig(), handler)
	}, c.openListener(identity.Address))
	return backend.Addr().String()
}

// See journal/bugs/storage/skipped-files-never-move.md.
func TestSkippedFileKeepsShardsThatReturnBeforeADelayedCommit(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.nodes...)
	var delayed atomic.Pointer[skipCommand]
	backendAddress := c.interceptSkips(func(command skipCommand) {
		if len(command.attempts) == len(c.acknowledged) {
			delayed.Store(&command)
		}
	})
	leaving, remaining := c.nodes[0], c.nodes[1:]
	leaving.stop()
	(&sealedCluster{testCluster: c}).deleteData("", remaining...)
	change := protocol.StorageChange{Remove: []string{leaving.Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	c.waitUntil(func(t *assert.CollectT) { require.NotNil(t, delayed.Load()) })

	// The remaining nodes are stopped, so that no repair precedes the commit.
	for _, node := range remaining {
		node.stop()
	}
	c.restartNode(leaving)
	c.requireAllFiles(leaving)
	command := delayed.Load()
	sender := c.OpenClient(command.sender)
	_, err := rpc.Call(t.Context(), sender, backendAddress, protocol.SkipLostFiles, command.attempts)
	require.NoError(t, err)
	// These polls report the remaining nodes' archives and catalogs as current, again before any repair.
	coordinatorClient := c.OpenClient(c.Coordinators[0].Name)
	clients := []*rpc.Client{c.OpenClient(remaining[0].Name), c.OpenClient(remaining[1].Name)}
	c.waitUntil(func(collect *assert.CollectT) {
		ctx := t.Context()
		end, err := rpc.Call(ctx, coordinatorClient, leaving.Address, protocol.GetArchivePosition, protocol.Empty{})
		require.NoError(collect, err)
		status, err := rpc.Call(ctx, coordinatorClient, leaving.Address, protocol.GetStorageStatus, protocol.Empty{})
		require.NoError(collect, err)
		for _, client := range clients {
			_, err = rpc.Call(ctx, client, backendAddress, protocol.PollArchive, protocol.ArchiveRequest{
				Archive: end, SyncedIndex: end.Index, Catalog: status.CatalogPosition, IsImmediate: true,
			})
			require.NoError(collect, err)
		}
		require.Empty(collect, c.GetDirectory().NextStorageNodes)
	})
	directory := c.GetDirectory()
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, directory.HasStorageNode(leaving.Name), "%s left with the only shards", leaving.Name)
	})
}

// See journal/bugs/storage/restart-ends-removal-wait.md.
func TestSkippedFileKeepsShardsThatReturnAfterTheRestartTimeout(t *testing.T) {
	c, leaving, holder := startRemovalWithStoppedHolder(t)
	leaving.stop()
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
	c.restartNode(holder)
	c.restartNode(leaving)
	err := c.downloadFile(c.reader, c.nodes[2].Address, c.acknowledged[0], "")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
