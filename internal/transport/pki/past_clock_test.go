package pki

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

const pastClockOffset = -2 * CertificateLifetime

func TestStorageNodeRecoversFromASharedClockInThePast(t *testing.T) {
	loadProfile := createProfileLoader(t)
	runAtClockOffset(t, pastClockOffset, func(t *testing.T) {
		leader, member := loadProfile(t, "coordinator-1"), loadProfile(t, "storage-1")
		if verifyOwnCertificate(leader) != nil || !member.HasFutureCertificate() {
			return // The member would not call protocol.ReissueCertificate.
		}
		publicKey := member.current.Load().certificate.Leaf.PublicKey
		issued, err := leader.IssueCertificate(protocol.FoundingGeneration, member.Peer, member.Address, publicKey)
		require.NoError(t, err)
		_ = member.InstallCertificate(issued) // A refusal is correct too.
	})

	member := loadProfile(t, "storage-1")
	request, err := member.CreateReissueRequest()
	require.NoError(t, err)
	_, _, reissueError := loadProfile(t, "coordinator-1").ParseReissueRequest(request)
	require.True(t, member.HasValidCertificate() || reissueError == nil,
		"the certificate expired on %s, and its replacement is refused: %v", member.GetExpiry(), reissueError)
}

func TestCoordinatorHasAValidCertificateOnceItsClockIsCorrected(t *testing.T) {
	loadProfile := createProfileLoader(t)
	var coordinator *Identity
	runAtClockOffset(t, pastClockOffset, func(t *testing.T) { coordinator = loadProfile(t, "coordinator-1") })
	require.NoError(t, verifyOwnCertificate(coordinator))
}
