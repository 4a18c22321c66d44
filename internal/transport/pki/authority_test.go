package pki

import (
	"crypto"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

const day = 24 * time.Hour

// runAtClockOffset calls run with a clock that is offset from the real one.
func runAtClockOffset(t *testing.T, offset time.Duration, run func(*testing.T)) {
	start := time.Now().Add(offset)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(start))
		run(t)
	})
}

// createProfileLoader returns a function that loads the named profile of a new alliance.
func createProfileLoader(t *testing.T) (loadProfile func(*testing.T, string) *Identity) {
	directory := t.TempDir()
	_, err := CreateAlliance(directory, []string{"coordinator.invalid:1"}, []string{"storage.invalid:1"})
	require.NoError(t, err)
	return func(t *testing.T, name string) *Identity {
		identity, err := LoadIdentity(filepath.Join(directory, name))
		require.NoError(t, err)
		return identity
	}
}

func verifyOwnCertificate(identity *Identity) error {
	current := identity.current.Load()
	leaf := current.certificate.Leaf
	_, err := leaf.Verify(x509.VerifyOptions{Roots: current.roots, KeyUsages: leaf.ExtKeyUsage})
	return err
}

func TestCertificateStaysValidAtAnyIssuerClock(t *testing.T) {
	for offsetDays, isInstalled := range map[time.Duration]bool{-400: false, -30: true, 30: true, 299: true, 400: false} {
		loadProfile := createProfileLoader(t)
		leader, member := loadProfile(t, "coordinator-1"), loadProfile(t, "storage-1")
		var issued protocol.Certificate
		runAtClockOffset(t, offsetDays*day, func(t *testing.T) {
			var err error
			publicKey := member.current.Load().certificate.Leaf.PublicKey
			issued, err = leader.IssueCertificate(protocol.FoundingGeneration, member.Peer, member.Address, publicKey)
			require.NoError(t, err)
		})
		err := member.InstallCertificate(issued)
		require.Equal(t, isInstalled, err == nil, "offset of %d days: %v", offsetDays, err)
		require.NoError(t, verifyOwnCertificate(loadProfile(t, "storage-1")), "offset of %d days", offsetDays)
	}
}

func TestCoordinatorReplacesItsFutureCertificateAtStart(t *testing.T) {
	loadProfile := createProfileLoader(t)
	runAtClockOffset(t, 1000*day, func(t *testing.T) { loadProfile(t, "coordinator-1") })
	require.NoError(t, verifyOwnCertificate(loadProfile(t, "coordinator-1")))
}

func TestAuthorityOfAFastClockIsValid(t *testing.T) {
	var authority *Authority
	runAtClockOffset(t, 1000*day, func(t *testing.T) {
		var err error
		authority, err = createAuthority("pool")
		require.NoError(t, err)
	})
	require.Less(t, authority.certificate.NotBefore, time.Now())
}

func TestRenewalIsDueAfterHalfOfTheLifetime(t *testing.T) {
	member := createProfileLoader(t)(t, "storage-1")
	for ageDays, isDue := range map[time.Duration]bool{0: false, 182: false, 183: true} {
		runAtClockOffset(t, ageDays*day, func(t *testing.T) {
			require.Equal(t, isDue, member.IsRenewalDue(), "age of %d days", ageDays)
		})
	}
}

func TestFutureCertificateDoesNotReplaceAValidOne(t *testing.T) {
	directory := t.TempDir()
	_, err := CreateAlliance(directory, []string{"coordinator.invalid:1"}, []string{"storage.invalid:1"})
	require.NoError(t, err)
	authority, err := LoadAuthority(filepath.Join(directory, "coordinator-1"))
	require.NoError(t, err)
	member, err := LoadIdentity(filepath.Join(directory, "storage-1"))
	require.NoError(t, err)
	publicKey := member.current.Load().certificate.Leaf.PublicKey
	leaderTime := time.Now().Add(30 * 24 * time.Hour)
	var issued protocol.Certificate
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(leaderTime))
		issued, err = authority.IssueCertificate(member.Peer, member.Address, publicKey)
		require.NoError(t, err)
	})
	_ = member.InstallCertificate(issued) // A refusal is correct too.

	restarted, err := LoadIdentity(member.Directory)
	require.NoError(t, err)
	notBefore := restarted.current.Load().certificate.Leaf.NotBefore
	require.True(t, notBefore.Before(time.Now()), "the saved certificate is not valid before %s", notBefore)
}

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

// See journal/bugs/operations/past-clock-expires-certificates.md.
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
