package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/invitation-reverts-the-pool-key.md.
func TestEarlierInvitationKeepsTheKeyOfANewPoolID(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	reader := e.JoinMember("reader", protocol.RoleReader)
	invitation := e.OperatorClient.Identity.NewInvitation(reader.Identity.Peer, e.OperatorClient.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	coordinatortest.Call(t, e.OperatorClient, protocol.ReplaceKey, invitation.NewRequest(ledgertest.SiteCap))
	stopFunctions[2]()
	e.loseAndRestore(nil)
	request := protocol.ResumeRequest{AllowsNewPoolID: true}
	directory, expected := e.GetProfileDirectory("reader"), reader.Identity.Profile
	expected.PoolKey = coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request).NewPoolKey
	require.NoError(t, pki.SaveProfile(directory, expected))
	require.NoError(t, rpc.JoinAlliance(t.Context(), directory, invitation, nil))

	actual, err := pki.LoadProfile(directory)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected.PoolKey, actual.PoolKey) })
}
