package storage_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// foundStoppedCluster returns a cluster of one host, and its directory.
func foundStoppedCluster(t *testing.T) (*coordinatortest.Cluster, *protocol.Directory) {
	t.Parallel()
	c := coordinatortest.Start(t, 1, 1)
	directory := c.GetDirectory()
	c.StopAll()
	return c, directory
}

func TestNodeRefusesTheDataOfALaterRelease(t *testing.T) {
	c, _ := foundStoppedCluster(t)
	node := c.Storage[0]
	directory := map[string]any{"cluster_version": protocol.LatestClusterVersion + 1, "later_field": true}
	openWithDigest := func(directoryDigest digest.Digest) (*storage.Node, error) {
		format := codec.Format{Name: "cirrus saved directory", Version: 1}
		saved := format.Marshal(map[string]any{"Directory": directory, "Digest": directoryDigest})
		require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "directory"), saved, 0o600))
		return storage.Open(c.GetProfileDirectory(node.Name), storage.Options{})
	}
	_, err := openWithDigest(digest.Sum(codec.Marshal(directory)))
	require.ErrorContains(t, err, "upgrade this node")

	// The version in a corrupt file is no evidence.
	server, err := openWithDigest(digest.Digest{})
	require.NoError(t, err)
	c.StartServer(server.Run, c.OpenListener(node.Address))
}

func TestNodeStopsWhenTheClusterVersionExceedsItsRelease(t *testing.T) {
	c, directory := foundStoppedCluster(t)
	var raiseCount atomic.Int64
	var callCount atomic.Int64
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetDirectory,
		func(ctx context.Context, _ protocol.Peer, _ protocol.DirectoryRequest) (protocol.Directory, error) {
			served, count := *directory, raiseCount.Load()
			served.Revision += uint64(count)
			served.ClusterVersion += protocol.ClusterVersion(count)
			callCount.Add(1)
			return served, rpc.Sleep(ctx, waitInterval)
		})
	tlsConfig := c.OpenClient(c.Coordinators[0].Name).Identity.NewServerTLSConfig()
	c.StartServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, tlsConfig, router)
	}, c.OpenListener(c.Coordinators[0].Address))

	node := c.Storage[0]
	server, err := storage.Open(c.GetProfileDirectory(node.Name), storage.Options{})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	runError, listener := make(chan error, 1), c.OpenListener(node.Address)
	go func() { runError <- server.Run(ctx, listener) }()
	c.WaitUntil(func(t *assert.CollectT) { require.Greater(t, callCount.Load(), int64(2)) })
	raiseCount.Store(1)
	require.ErrorContains(t, <-runError, "upgrade this node")
}
