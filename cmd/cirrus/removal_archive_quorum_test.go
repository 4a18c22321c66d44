package main

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/remove-node-releases-the-only-archive.md.

// pollUntilRemoval reports a current archive as each of nodes while removedName is a member, and then stops.
func pollUntilRemoval(t *testing.T, c *coordinatortest.Cluster, removedName string, nodes ...*rpc.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		end := fetchSnapshotEnd(t, c, nodes[0])
		// GetStatus reads the ledger, whereas the cached directory can be older than end.
		status := coordinatortest.Call(t, c.OperatorClient, protocol.GetStatus, protocol.Empty{})
		if len(status.RemovedStorageNodes) > 0 {
			return
		}
		poll := protocol.ArchiveRequest{Archive: end, SyncedIndex: end.Index, IsImmediate: true}
		for _, node := range nodes {
			coordinatortest.Call(t, node, protocol.PollArchive, poll)
		}
		require.NoError(t, rpc.Sleep(ctx, 10*time.Millisecond), "%s is still a member", removedName)
	}
}

// serveStorageStatus answers only GetStorageStatus at the address of the storage node at index.
func serveStorageStatus(t *testing.T, c *coordinatortest.Cluster, index int, status protocol.StorageStatus) {
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetStorageStatus,
		func(context.Context, protocol.Peer, protocol.Empty) (protocol.StorageStatus, error) {
			return status, nil
		})
	listener := c.TakeStorageListener(index)
	tlsConfig := c.OpenClient(c.StorageNodes[index].Name).Identity.NewServerTLSConfig()
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { assert.NoError(t, rpc.Serve(t.Context(), listener, tlsConfig, router)) })
}

func TestRemoveNodeFailsIfTheRemainingNodesStallAfterTheyCatchUp(t *testing.T) {
	t.Parallel()
	c := coordinatortest.StartWithoutStorage(t, 1, 3)
	first, second := c.OpenClient("storage-1"), c.OpenClient("storage-2")
	removalError := startRemoval(t, c, "storage-3")
	pollUntilRemoval(t, c, "storage-3", first, second)

	repeatError := removeNode(t.Context(), c.OperatorClient, "storage-3")
	assert.ErrorContains(t, <-removalError, "[storage-1 storage-2]")
	assert.ErrorContains(t, repeatError, "[storage-1 storage-2]")

	// Every majority of two nodes includes storage-1.
	startArchivePolls(t, c, first, protocol.CatalogPosition{}, "storage-1")
	require.NoError(t, removeNode(t.Context(), c.OperatorClient, "storage-3"))
}

func TestRemoveNodeFailsForAnUnreachableNodeWhileMostArchivesLag(t *testing.T) {
	t.Parallel()
	c := coordinatortest.StartWithoutStorage(t, 1, 4)
	serveStorageStatus(t, c, 0, protocol.StorageStatus{LatestClusterVersion: protocol.LatestClusterVersion})
	c.FindLeader()
	// The leader cannot call storage-4, which has one of the two archives of the join.
	for _, name := range []string{"storage-1", "storage-4"} {
		startArchivePolls(t, c, c.OpenClient(name), protocol.CatalogPosition{}, name)
	}
	c.JoinMember("later", protocol.RoleReader)

	require.ErrorContains(t, removeNode(t.Context(), c.OperatorClient, "storage-4"), "[storage-2 storage-3]")
	require.False(t, c.GetDirectory().HasStorageNode("storage-4"))

	// Nodes that never return do not block the removal.
	require.NoError(t, removeNode(t.Context(), c.OperatorClient, "storage-3"))
	require.NoError(t, removeNode(t.Context(), c.OperatorClient, "storage-4"))
}
