//go:build unix

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/backup-replaces-a-symbolic-link.md.
func TestBackupIsWrittenThroughASymbolicLink(t *testing.T) {
	targetPath, linkPath := filepath.Join(t.TempDir(), "ledger.backup"), filepath.Join(t.TempDir(), "ledger.backup")
	require.NoError(t, os.WriteFile(targetPath, nil, 0o600))
	require.NoError(t, os.Symlink(targetPath, linkPath))
	require.NoError(t, writeBackup(t.Context(), coordinatortest.Start(t, 1, 1).OperatorClient, linkPath))

	content, err := os.ReadFile(targetPath)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, content) })
}
