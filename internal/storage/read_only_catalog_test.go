package storage_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestFullDiskServesEntriesThatThePoolIndexLacks(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Storage[0]
	version := c.publishBatches(node, 2).Version
	c.waitForFullRedundancy(node)
	node.Stop()
	directory := filepath.Join(node.DataDirectory, "catalog")
	index, err := catalog.OpenIndex(directory)
	require.NoError(t, err)
	require.NoError(t, index.Update(func(store kv.ReadWriter) error {
		for key := range store.Scan([]byte("x1/"), []byte("x10")) {
			store.Delete(key)
		}
		return nil
	}))
	require.NoError(t, index.Close())
	// An index that cannot write its probe file stays read-only, as on a full disk.
	require.NoError(t, os.Remove(filepath.Join(directory, "probe")))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "probe"), 0o700))
	node.Restart()
	c.WaitUntil(func(t *assert.CollectT) {
		_, err := rpc.Call(c.t.Context(), c.Reader, node.Address, protocol.GetLogIndex,
			protocol.LogIndexRequest{Version: version, Table: testSchema.Name})
		require.NoError(t, err)
	})

	description, err := rpc.Call(t.Context(), c.Reader, node.Address, protocol.DescribeBatches,
		protocol.DescriptionRequest{BatchSelection: protocol.BatchSelection{Version: version, Table: testSchema.Name}})
	require.NoError(t, err)
	require.EqualValues(t, 2, description.BatchCount)
}

func TestPinnedViewStopsWaitingForTheLatestRecallsBeforeItsDeadline(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Storage[0]
	number := c.publishBatches(node, 1).Version
	version, err := c.openPool().OpenVersion(t.Context(), number)
	require.NoError(t, err)
	entries, err := rpc.Call(t.Context(), c.Reader, node.Address, protocol.GetEntries,
		protocol.EntriesRequest{Version: number, Indexes: []int64{number - 1}})
	require.NoError(t, err)
	node.Stop()
	nodeClient := c.OpenClient(node.Name)
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetLatest,
		func(ctx context.Context, _ protocol.Peer, latest protocol.LatestRequest) (protocol.CheckpointResponse, error) {
			return rpc.CallLeader(ctx, nodeClient, protocol.GetLatest, latest)
		})
	rpc.Handle(router, protocol.GetEntries,
		func(context.Context, protocol.Peer, protocol.EntriesRequest) ([]protocol.ProvenEntry, error) {
			return entries, nil
		})
	rpc.Handle(router, protocol.DescribeBatches, func(
		ctx context.Context, _ protocol.Peer, request protocol.DescriptionRequest,
	) (description protocol.BatchDescription, _ error) {
		if request.MinLogSize > 0 {
			<-ctx.Done()
		}
		return description, protocol.NewError(protocol.CodeInvalid, "answer without min_log_size")
	})
	c.StartServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, nodeClient.Identity.NewServerTLSConfig(), router)
	}, c.OpenListener(node.Address))

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = version.OpenView(ctx, testSchema.Name, client.ViewPublished)
	require.ErrorContains(t, err, "answer without min_log_size")
}
