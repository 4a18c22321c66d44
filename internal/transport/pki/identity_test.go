package pki

import (
	"crypto/x509"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyHoldersOfTheAuthorityKeyReplaceAnExpiredCertificate(t *testing.T) {
	directory := t.TempDir()
	_, err := CreateAlliance(directory, []string{"coordinator.invalid:1"}, []string{"storage.invalid:1"})
	require.NoError(t, err)
	authority, err := LoadAuthority(filepath.Join(directory, OperatorName))
	require.NoError(t, err)
	authority.Lifetime = -time.Hour

	for name, isReplaced := range map[string]bool{OperatorName: true, "coordinator-1": true, "storage-1": false} {
		identity, err := LoadIdentity(filepath.Join(directory, name))
		require.NoError(t, err)
		original := identity.current.Load().certificate.Leaf
		expired, err := authority.IssueCertificate(identity.Peer, identity.Address, original.PublicKey)
		require.NoError(t, err)
		require.NoError(t, writeFiles(identity.Directory, map[string][]byte{certificateFile: []byte(expired.PEM)}))

		identity, err = LoadIdentity(identity.Directory)
		require.NoError(t, err)
		loaded := identity.current.Load().certificate.Leaf
		_, err = loaded.Verify(
			x509.VerifyOptions{Roots: identity.current.Load().roots, KeyUsages: original.ExtKeyUsage},
		)
		require.Equal(t, isReplaced, err == nil, "%s: %v", name, err)
		require.Equal(t, original.RawSubject, loaded.RawSubject)
		require.Equal(t, original.DNSNames, loaded.DNSNames)
	}
}
