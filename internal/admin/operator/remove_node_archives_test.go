package operator

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// readArchiveEnd stores the end of the last frame of input in end.
func readArchiveEnd(input io.Reader, end *protocol.ArchivePosition) error {
	for frame, err := range archive.ReadFrames(input) {
		if err != nil {
			return err
		}
		*end = frame.End
	}
	return nil
}

func fetchSnapshotEnd(t *testing.T, c *coordinatortest.Cluster, node *rpc.Client) (end protocol.ArchivePosition) {
	require.NoError(t, node.ReadStream(t.Context(), c.Coordinators[0].Address, protocol.ArchiveSnapshotRoute,
		func(input io.Reader) error { return readArchiveEnd(input, &end) }))
	return end
}

func fetchCatalog(t *testing.T, node *rpc.Client) (position protocol.CatalogPosition, attempts []protocol.Attempt) {
	changes := coordinatortest.Call(t, node, protocol.GetCatalogChanges, protocol.CatalogRequest{})
	position.Version = int64(len(changes.Leaves))
	for _, layout := range changes.Layouts {
		attempts, position.LayoutRevision = append(attempts, layout.Attempt), layout.Revision
	}
	return position, attempts
}

// startArchivePolls polls the only coordinator as node, and reports no further sync once the directory lacks pauseName.
func startArchivePolls(
	t *testing.T, c *coordinatortest.Cluster, node *rpc.Client, catalog protocol.CatalogPosition, pauseName string,
) {
	ctx, end := t.Context(), fetchSnapshotEnd(t, c, node)
	var polls sync.WaitGroup
	t.Cleanup(polls.Wait)
	polls.Go(func() {
		for rpc.Sleep(ctx, 10*time.Millisecond) == nil {
			response, err := rpc.CallLeader(ctx, node, protocol.PollArchive, protocol.ArchiveRequest{
				Archive: end, Catalog: catalog, SyncedIndex: end.Index, IsImmediate: true,
			})
			if err != nil {
				continue
			}
			if directory, err := node.GetDirectory(ctx, 0); err == nil && directory.HasStorageNode(pauseName) {
				_ = readArchiveEnd(bytes.NewReader(response.Frame), &end) // The next poll fetches the frame again.
			}
		}
	})
}

// startClusterWithFiles has two storage nodes that do not run. Its files have no shards, so SkipLostFiles ends a drain.
func startClusterWithFiles(t *testing.T) (c *coordinatortest.Cluster, remaining *rpc.Client, removedName string) {
	c = coordinatortest.StartWithoutStorage(t, 1, 2)
	sites := c.AddSites(simulator.LabSchema(), 7)
	stopValidators := c.StartValidators(sites, nil)
	c.CalibrateTable(sites)
	stopValidators()
	return c, c.OpenClient(c.StorageNodes[0].Name), c.StorageNodes[1].Name
}

// startRemoval returns once the drain has begun. The channel receives the result of removeNode.
func startRemoval(t *testing.T, c *coordinatortest.Cluster, name string) <-chan error {
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	removalError := make(chan error, 1)
	calls.Go(func() { removalError <- RemoveNode(t.Context(), c.OperatorClient, name, RemovalOptions{}) })
	require.Eventually(t, func() bool {
		return len(c.GetDirectory().NextStorageNodes) > 0
	}, time.Minute, 10*time.Millisecond)
	return removalError
}

// See journal/bugs/storage/end-of-drain-not-archived.md.
func TestRemoveNodeWaitsUntilTheEndOfTheDrainIsArchived(t *testing.T) {
	c, remaining, removedName := startClusterWithFiles(t)
	_, attempts := fetchCatalog(t, remaining)
	removalError := startRemoval(t, c, removedName)
	coordinatortest.Call(t, remaining, protocol.SkipLostFiles, attempts)
	catalog, _ := fetchCatalog(t, remaining)
	startArchivePolls(t, c, remaining, catalog, removedName)

	err := <-removalError
	require.Error(t, err, "%s can be shut down, but no archive has the end of its drain", removedName)
}

// See journal/bugs/recovery/remove-node-releases-the-only-archive.md.
func TestRemoveNodeWaitsUntilARemainingNodeHasAnArchive(t *testing.T) {
	c, remaining, removedName := startClusterWithFiles(t)
	oldCatalog, attempts := fetchCatalog(t, remaining)
	startArchivePolls(t, c, c.OpenClient(removedName), oldCatalog, remaining.Identity.Name)
	removalError := startRemoval(t, c, removedName)
	requireMember := func(missingCopy string) {
		for range 50 {
			require.True(t, c.GetDirectory().HasStorageNode(removedName), "it left with the only %s", missingCopy)
			require.NoError(t, rpc.Sleep(t.Context(), 10*time.Millisecond))
		}
		require.Empty(t, removalError)
	}
	sendPoll := func(end protocol.ArchivePosition, catalog protocol.CatalogPosition) {
		coordinatortest.Call(t, remaining, protocol.PollArchive, protocol.ArchiveRequest{
			Archive: end, Catalog: catalog, SyncedIndex: end.Index, IsImmediate: true,
		})
	}

	coordinatortest.Call(t, remaining, protocol.SkipLostFiles, attempts)
	requireMember("archive")
	catalog, _ := fetchCatalog(t, remaining)
	drainEnd := fetchSnapshotEnd(t, c, remaining)
	c.JoinMember("later", protocol.RoleReader)
	sendPoll(drainEnd, catalog)
	requireMember("archive of a command that followed the drain")
	sendPoll(fetchSnapshotEnd(t, c, remaining), oldCatalog)
	requireMember("current catalog")
	startArchivePolls(t, c, remaining, catalog, remaining.Identity.Name)
	require.NoError(t, <-removalError)
}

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

	repeatError := RemoveNode(t.Context(), c.OperatorClient, "storage-3", RemovalOptions{})
	assert.ErrorContains(t, <-removalError, "[storage-1 storage-2]")
	assert.ErrorContains(t, repeatError, "[storage-1 storage-2]")

	// Every majority of two nodes includes storage-1.
	startArchivePolls(t, c, first, protocol.CatalogPosition{}, "storage-1")
	require.NoError(t, RemoveNode(t.Context(), c.OperatorClient, "storage-3", RemovalOptions{}))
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

	require.ErrorContains(t, RemoveNode(t.Context(), c.OperatorClient, "storage-4", RemovalOptions{}), "[storage-2 storage-3]")
	require.False(t, c.GetDirectory().HasStorageNode("storage-4"))

	// Nodes that never return do not block the removal.
	require.NoError(t, RemoveNode(t.Context(), c.OperatorClient, "storage-3", RemovalOptions{}))
	require.NoError(t, RemoveNode(t.Context(), c.OperatorClient, "storage-4", RemovalOptions{}))
}
