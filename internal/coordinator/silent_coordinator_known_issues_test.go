package coordinator_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/silent-coordinators-hide-unlisted-nodes.md.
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
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err), "no poll reached the leader: %v", err)
	})
}
