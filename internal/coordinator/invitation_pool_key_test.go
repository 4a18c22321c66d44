package coordinator_test

import (
	"cmp"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/keys/invitation-reverts-the-pool-key.md.
func TestEarlierInvitationKeepsTheKeyOfANewPoolID(t *testing.T) {
	t.Parallel()
	requireJoinKeepsNewPoolKey(t, "")
}

func TestEarlierInvitationKeepsTheKeyOfAThirdPoolID(t *testing.T) {
	t.Parallel()
	requireJoinKeepsNewPoolKey(t, generatePoolKey())
}

// requireJoinKeepsNewPoolKey redeems an invitation with invitationKey, or else the founding key, after a new pool ID.
func requireJoinKeepsNewPoolKey(t *testing.T, invitationKey string) {
	t.Helper()
	e, stopFunctions := startWithArchives(t, 3)
	reader := e.JoinMember("reader", protocol.RoleReader)
	invitation := e.OperatorClient.Identity.NewInvitation(reader.Identity.Peer, e.OperatorClient.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	invitation.Profile.PoolKey = cmp.Or(invitationKey, invitation.Profile.PoolKey)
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
	require.Equal(t, expected.PoolKey, actual.PoolKey)
}

func generatePoolKey() string {
	return pki.FormatPoolKey(pki.GeneratePoolID(), protocol.KeyChange{PoolKey: make([]byte, ed25519.PublicKeySize)})
}

// getRenewedPoolKey returns the pool_key that a renewal with invitationKey selects for a profile with profileKey.
func (e *exchange) getRenewedPoolKey(name, profileKey, invitationKey string) string {
	member := e.JoinMember(name, protocol.RoleReader).Identity
	invitation := e.OperatorClient.Identity.NewInvitation(member.Peer, e.OperatorClient.GetCoordinators())
	profile := member.Profile
	invitation.IsRenewal, invitation.Profile.PoolKey, profile.PoolKey = true, invitationKey, profileKey
	require.NoError(e.t, pki.SaveProfile(member.Directory, profile))
	renewed, err := pki.PrepareIdentity(member.Directory, invitation)
	require.NoError(e.t, err)
	return renewed.PoolKey
}

func TestRenewalCorrectsAnOutdatedOrDamagedPoolKey(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 1)
	foundingKey, secondKey, thirdKey := e.OperatorClient.Identity.PoolKey, generatePoolKey(), generatePoolKey()
	require.Equal(t, secondKey, e.getRenewedPoolKey("first", foundingKey, secondKey))
	require.Equal(t, thirdKey, e.getRenewedPoolKey("second", secondKey, thirdKey))
	require.Equal(t, foundingKey, e.getRenewedPoolKey("damaged", secondKey[1:], foundingKey))
}
