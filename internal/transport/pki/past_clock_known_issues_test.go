package pki

import (
	"crypto"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/keys/past-clock-expires-certificates.md.
func TestFirstJoinNamesTheOffsetOfTheIssuersClock(t *testing.T) {
	loadProfile := createProfileLoader(t)
	leader := loadProfile(t, "coordinator-1")
	peer := protocol.Peer{Name: "reader", Role: protocol.RoleReader}
	invitation := loadProfile(t, OperatorName).NewInvitation(peer, []string{leader.Address})
	installFirstCertificate := func(offset time.Duration) error {
		member, err := PrepareIdentity(t.TempDir(), invitation)
		require.NoError(t, err)
		publicKey := member.current.Load().certificate.PrivateKey.(crypto.Signer).Public()
		var issued protocol.Certificate
		runAtClockOffset(t, offset, func(t *testing.T) {
			issued, err = leader.IssueCertificate(protocol.FoundingGeneration, peer, "", publicKey)
			require.NoError(t, err)
		})
		return member.InstallCertificate(issued)
	}
	require.NoError(t, installFirstCertificate(0))

	err := installFirstCertificate(pastClockOffset)
	require.ErrorContains(t, err, fmt.Sprintf("%+.0f days from the issuer's", -pastClockOffset.Hours()/24))
}
