package main

import (
	"bytes"
	"context"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/remove-node-releases-the-only-archive.md.

// startClusterAtVersion3 has two storage nodes that answer as release 0.5.0 does, which prevents an upgrade.
func startClusterAtVersion3(t *testing.T) *coordinatortest.Cluster {
	c := coordinatortest.StartWithoutStorage(t, 1, 2)
	c.StopCoordinator(0)
	directory := c.GetProfileDirectory(c.Coordinators[0].Name)
	profile, err := pki.LoadProfile(directory)
	require.NoError(t, err)
	profile.Genesis.ClusterVersion = protocol.ClusterVersion3
	issuer, err := pki.LoadIssuer(c.GetProfileDirectory(c.Operator))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, issuer.CreateProfile(directory, profile))
	for index := range c.StorageNodes {
		serveStorageStatus(t, c, index, protocol.StorageStatus{LatestClusterVersion: protocol.ClusterVersion3})
	}
	c.RestartCoordinator(0)
	c.ConfirmHistory()
	require.Equal(t, protocol.ClusterVersion3, c.GetDirectory().ClusterVersion)
	return c
}

// startUnsyncedPolls polls as name with a current archive, no SyncedIndex, and address. Release 0.5.0 sends no address.
func startUnsyncedPolls(t *testing.T, c *coordinatortest.Cluster, name, address string) {
	node := c.OpenClient(name)
	request := protocol.ArchiveRequest{Archive: fetchSnapshotEnd(t, c, node), Address: address}
	var polls sync.WaitGroup
	t.Cleanup(polls.Wait)
	polls.Go(func() {
		for rpc.Sleep(t.Context(), 10*time.Millisecond) == nil {
			if response, err := rpc.CallLeader(t.Context(), node, protocol.PollArchive, request); err == nil {
				_ = readArchiveEnd(bytes.NewReader(response.Frame), &request.Archive) // The next poll repeats it.
			}
		}
	})
}

// startOldLeader replaces the coordinator by a server that answers GetStatus and lacks ConfirmArchives, as release
// 0.5.0 does. It returns the operator, and the storage nodes, which answer with statuses.
func startOldLeader(t *testing.T, statuses [2]protocol.StorageStatus) (*rpc.Client, []protocol.Node) {
	c := coordinatortest.StartWithoutStorage(t, 1, 2)
	c.StopCoordinator(0)
	for index, status := range statuses {
		serveStorageStatus(t, c, index, status)
	}
	leader := c.Coordinators[0]
	var listener net.Listener
	require.Eventually(t, func() bool {
		var err error
		listener, err = net.Listen("tcp", leader.Address)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetStatus,
		func(context.Context, protocol.Peer, protocol.Empty) (protocol.Status, error) {
			return protocol.Status{Leader: leader.Name, Nodes: []protocol.NodeStatus{{Node: leader}}}, nil
		})
	tlsConfig := c.OpenClient(leader.Name).Identity.NewServerTLSConfig()
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { assert.NoError(t, rpc.Serve(t.Context(), listener, tlsConfig, router)) })
	return c.OperatorClient, c.StorageNodes
}

func TestRemoveNodeBelowClusterVersion4KeepsTheOnlyArchive(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion3(t)
	startArchivePolls(t, c, c.OpenClient("storage-2"), protocol.CatalogPosition{}, "storage-2")
	c.JoinMember("later", protocol.RoleReader)

	err := removeNode(t.Context(), c.OperatorClient, "storage-2")
	require.Error(t, err, "storage-2 can be shut down, but storage-1 has no archive")
	require.ErrorContains(t, err, "keep its disk")
	require.False(t, c.GetDirectory().HasStorageNode("storage-2"))
}

func TestRemoveNodeBelowClusterVersion4AcceptsTheArchiveOfAnOldRelease(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion3(t)
	startUnsyncedPolls(t, c, "storage-1", "")

	require.NoError(t, removeNode(t.Context(), c.OperatorClient, "storage-2"))
}

func TestRemoveNodeBelowClusterVersion4RejectsAnArchiveWhoseSyncFails(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion3(t)
	startUnsyncedPolls(t, c, "storage-1", c.StorageNodes[0].Address)

	require.ErrorContains(t, removeNode(t.Context(), c.OperatorClient, "storage-2"), "keep its disk")
}

func TestRemovalUnderAnOldLeaderUsesTheStorageStatuses(t *testing.T) {
	t.Parallel()
	old := protocol.StorageStatus{LatestClusterVersion: protocol.ClusterVersion3, IsFullyRedundant: true}
	current := protocol.StorageStatus{LatestClusterVersion: protocol.ClusterVersion4, IsFullyRedundant: true}
	lagging := protocol.StorageStatus{LatestClusterVersion: protocol.ClusterVersion4}
	for name, test := range map[string]struct {
		statuses                [2]protocol.StorageStatus
		wasRunning, isConfirmed bool
	}{
		"half current":    {[2]protocol.StorageStatus{old, current}, true, true},
		"old and lagging": {[2]protocol.StorageStatus{old, lagging}, true, false},
		"dead node":       {[2]protocol.StorageStatus{old, old}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			operator, nodes := startOldLeader(t, test.statuses)
			err := confirmArchivesBelowVersion4(t.Context(), operator, "removed", nodes, test.wasRunning)
			if test.isConfirmed {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "[storage-1 storage-2] are not upgraded or not healthy")
			}
		})
	}
}
