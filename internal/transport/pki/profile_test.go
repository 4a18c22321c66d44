package pki

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/profilestore"
)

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
