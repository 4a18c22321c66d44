package pki

import (
	"crypto/x509"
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
	// Releases before 0.6.0 renew at the midpoint of the validity, and loop if a new certificate is past it.
	leaf := member.current.Load().certificate.Leaf
	require.Greater(t, time.Until(leaf.NotAfter)-time.Since(leaf.NotBefore), 60*day)
}
