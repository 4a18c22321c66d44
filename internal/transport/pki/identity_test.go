package pki

import (
	"crypto"
	"crypto/x509"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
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
		require.NoError(
			t,
			profilestore.WriteFiles(
				identity.Directory,
				map[string][]byte{profilestore.CertificateFile: []byte(expired.PEM)},
			),
		)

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

func TestConcurrentLoadKeepsTheSavedConfirmation(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	operator := loadMember(OperatorName)
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))

	// The confirmation falls between the two steps of another process's LoadIdentity.
	loader := loadMember(OperatorName)
	require.True(t, loader.IsConfirmationDue())
	confirmation := protocol.GenerationConfirmation{Generation: protocol.FoundingGeneration + 1}
	require.NoError(t, operator.RecordConfirmation(confirmation))
	require.NoError(t, loader.RefreshCredentials())

	require.False(t, loadMember(OperatorName).IsConfirmationDue())
}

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

// See journal/bugs/keys/full-disk-leaves-a-retired-certificate.md.
func TestCertificateIsSavedAfterAFailedWrite(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	operator, node := loadMember(OperatorName), loadMember("storage-1")
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
	publicKey := node.current.Load().certificate.Leaf.PublicKey
	issued, err := operator.IssueCertificate(protocol.FoundingGeneration+1, node.Peer, node.Address, publicKey)
	require.NoError(t, err)
	// A directory at historyPath fails the save, as a full disk does.
	historyPath := filepath.Join(node.Directory, profilestore.KeyHistoryFile)
	require.NoError(t, os.Mkdir(historyPath, 0o700))
	require.NoError(t, node.InstallCertificate(issued))
	require.NoError(t, os.Remove(historyPath))
	retirement, err := operator.CreateRetirement()
	require.NoError(t, err)
	require.NoError(t, node.AppendKeyChanges([]protocol.KeyChange{retirement}))
	require.False(t, node.HasRetiredCertificate())

	restarted := loadMember("storage-1")
	require.False(t, restarted.HasRetiredCertificate())
}

func TestRetryOfAFailedSaveKeepsTheNewestCertificate(t *testing.T) {
	for name, hasSecondRotation := range map[string]bool{"one process": false, "second process rotates": true} {
		t.Run(name, func(t *testing.T) {
			_, loadMember := createTestAlliance(t)
			dashboard := loadMember(OperatorName)
			generation, err := dashboard.CreateGeneration()
			require.NoError(t, err)
			previousPath := filepath.Join(dashboard.Directory, profilestore.PreviousCertificateFile)
			require.NoError(t, os.Mkdir(previousPath, 0o700))
			require.NoError(t, dashboard.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
			require.Error(t, dashboard.RetryFailedSave())
			require.NoError(t, os.Remove(previousPath))
			expectedGeneration := protocol.FoundingGeneration + 1
			if hasSecondRotation {
				operator := loadMember(OperatorName)
				retirement, err := operator.CreateRetirement()
				require.NoError(t, err)
				require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{retirement}))
				generation, err = operator.CreateGeneration()
				require.NoError(t, err)
				require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
				expectedGeneration++
			}

			require.NoError(t, dashboard.RetryFailedSave())

			saved, err := loadCredentials(dashboard.Directory)
			require.NoError(t, err)
			require.Equal(t, expectedGeneration, saved.certificate.generation)
		})
	}
}

func TestOnlyPublicFilesOfASharedProfileAreReadableByOthers(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, profilestore.WriteFiles(directory, map[string][]byte{profilestore.KeyFile: nil}))
	require.NoError(t, os.Chmod(profilestore.GetKeyPath(directory), 0o640))
	for name, expected := range map[string]fs.FileMode{
		profilestore.CertificateFile: 0o644, profilestore.PreviousCertificateFile: 0o644, profilestore.AuthorityFile: 0o644, profilestore.KeyHistoryFile: 0o644,
		profilestore.ProfileFile: 0o600, profilestore.AuthorityKeyFile: 0o600, profilestore.PoolKeyFile: 0o600,
	} {
		require.NoError(t, profilestore.WriteFiles(directory, map[string][]byte{name: nil}))
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode().Perm(), name)
	}
}

// See journal/bugs/files/shared-profile-permissions.md.
func TestSavedProfileStaysReadableByItsGroup(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	member := loadMember(OperatorName)
	path := filepath.Join(member.Directory, profilestore.ProfileFile)
	require.NoError(t, os.Chmod(profilestore.GetKeyPath(member.Directory), 0o640))
	require.NoError(t, os.Chmod(path, 0o640))

	require.NoError(t, profilestore.Save(member.Directory, member.Profile))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, "-rw-r-----", info.Mode().String())
}
