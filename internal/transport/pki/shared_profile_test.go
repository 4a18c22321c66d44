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
