package pki

import (
	"crypto"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/keys/old-key-overwrites-certificate.md.
func TestProcessWithAReplacedKeyKeepsTheSavedCertificate(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	dashboard := loadMember(OperatorName)

	invitation := dashboard.NewInvitation(dashboard.Peer, dashboard.Coordinators)
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	joining, err := PrepareIdentity(dashboard.Directory, invitation)
	require.NoError(t, err)
	publicKey := joining.getKey().(crypto.Signer).Public()
	coordinator := loadMember("coordinator-1")
	issued, err := coordinator.IssueCertificate(protocol.FoundingGeneration, joining.Peer, "", publicKey)
	require.NoError(t, err)
	require.NoError(t, joining.InstallCertificate(issued))

	operator := loadMember(OperatorName)
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	changes := []protocol.KeyChange{generation.Introduction}
	require.NoError(t, operator.AppendKeyChanges(changes))
	require.NoError(t, dashboard.AppendKeyChanges(changes))

	_, err = LoadIdentity(operator.Directory)
	require.NoError(t, err)
}
