package pki

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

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
