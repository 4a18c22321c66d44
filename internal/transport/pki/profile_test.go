package pki

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyPublicFilesOfASharedProfileAreReadableByOthers(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, writeFiles(directory, map[string][]byte{keyFile: nil}))
	require.NoError(t, os.Chmod(GetKeyPath(directory), 0o640))
	for name, expected := range map[string]fs.FileMode{
		certificateFile: 0o644, previousCertificateFile: 0o644, authorityFile: 0o644, keyHistoryFile: 0o644,
		profileFile: 0o600, authorityKeyFile: 0o600, poolKeyFile: 0o600,
	} {
		require.NoError(t, writeFiles(directory, map[string][]byte{name: nil}))
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode().Perm(), name)
	}
}

// See journal/bugs/keys/shared-profile-permissions.md.
func TestSavedProfileStaysReadableByItsGroup(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	member := loadMember(OperatorName)
	path := filepath.Join(member.Directory, profileFile)
	require.NoError(t, os.Chmod(GetKeyPath(member.Directory), 0o640))
	require.NoError(t, os.Chmod(path, 0o640))

	require.NoError(t, SaveProfile(member.Directory, member.Profile))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, "-rw-r-----", info.Mode().String())
}
