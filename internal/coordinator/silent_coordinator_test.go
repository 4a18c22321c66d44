package coordinator_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/silent-coordinators-hide-unlisted-nodes.md.
func TestUnlistedStorageNodeFailsOverFromASilentCoordinator(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 1)
	silentListener, err := net.Listen("tcp", coordinatortest.DrawAddress())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, silentListener.Close()) })
	silentAddress := silentListener.Addr().String()
	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Operator))
	require.NoError(t, err)
	profile := e.OperatorClient.Identity.Profile
	profile.Peer = protocol.Peer{Name: "unlisted", Role: protocol.RoleStorage}
	// The silent coordinator is the presumed leader.
	profile.Address, profile.Coordinators = silentAddress, []string{silentAddress}
	require.NoError(t, issuer.CreateProfile(e.GetProfileDirectory(profile.Name), profile))
	client := e.OpenClient(profile.Name)
	client.SetCoordinators([]string{silentAddress, e.Coordinators[0].Address})

	const pollCount = 3
	for range pollCount {
		ctx, cancel := context.WithTimeout(t.Context(), 2*protocol.PollTimeout) // As in Archive.copyChanges.
		_, err = rpc.CallLeader(ctx, client, protocol.PollArchive, protocol.ArchiveRequest{})
		cancel()
		if protocol.GetCode(err) == protocol.CodeForbidden {
			break
		}
	}
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err), "no poll reached the leader: %v", err)
	leader, err := rpc.Call(t.Context(), client, e.Coordinators[0].Address, protocol.WatchLeader, protocol.Leader{})
	require.NoError(t, err)
	require.Equal(t, e.Coordinators[0].Address, leader.Address)
}

func TestUnlistedStorageNodeReportsItsMembershipWithoutAPoll(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 1)
	node := e.createUnlistedProfile("unlisted")
	newer := e.GetDirectory()
	newer.Revision += 100
	newer.StorageNodes = []protocol.Node{node}
	var err error
	newer.Signatures, err = e.OpenClient(e.Coordinators[0].Name).Identity.SignDirectory(newer.ComputeDigest())
	require.NoError(t, err)
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetNodeDirectory,
		func(context.Context, protocol.Peer, protocol.DirectoryRequest) (protocol.Directory, error) {
			return *newer, nil
		})
	identity, err := pki.LoadIdentity(e.GetProfileDirectory(node.Name))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", node.Address)
	require.NoError(t, err)
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(t.Context(), listener, identity.NewServerTLSConfig(), router) }()
	t.Cleanup(func() { require.NoError(t, <-serveError) })
	silentListener, err := net.Listen("tcp", coordinatortest.DrawAddress())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, silentListener.Close()) })
	identity.Coordinators = []string{silentListener.Addr().String()}
	client := rpc.NewClient(identity)
	t.Cleanup(client.Close)
	client.SetCoordinators([]string{silentListener.Addr().String(), e.Coordinators[0].Address})

	require.Equal(t, protocol.CodeForbidden, getRefusal(t, client, protocol.GetDirectory, protocol.DirectoryRequest{}))
	require.Eventually(t, e.Servers[0].HasReportedMemberships, time.Minute, 10*time.Millisecond)
}
