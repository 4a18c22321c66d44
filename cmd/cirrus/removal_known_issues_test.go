package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/test/knownissue"
)

// startClusterAtVersion3 has two storage nodes that answer as release 0.5.0 does, which prevents an upgrade.
func startClusterAtVersion3(t *testing.T) *coordinatortest.Cluster {
	c := coordinatortest.Start(t, 1, 2)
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

// See journal/remove-node-releases-the-only-archive.md.
func TestRemoveNodeBelowClusterVersion4KeepsTheOnlyArchive(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion3(t)
	startArchivePolls(t, c, c.OpenClient("storage-2"), protocol.CatalogPosition{}, "storage-2")
	c.JoinMember("later", protocol.RoleReader)

	err := removeNode(t.Context(), c.OperatorClient, "storage-2")
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Error(t, err, "storage-2 can be shut down, but storage-1 has no archive")
	})
}
