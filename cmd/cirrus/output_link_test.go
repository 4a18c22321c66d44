//go:build unix

package main

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
)

// See journal/bugs/files/backup-replaces-a-symbolic-link.md.
func TestBackupIsWrittenThroughASymbolicLink(t *testing.T) {
	targetPath, linkPath := filepath.Join(t.TempDir(), "ledger.backup"), filepath.Join(t.TempDir(), "ledger.backup")
	require.NoError(t, os.WriteFile(targetPath, nil, 0o600))
	require.NoError(t, os.Symlink(targetPath, linkPath))
	require.NoError(t, writeBackup(t.Context(), coordinatortest.Start(t, 1, 1).OperatorClient, linkPath))

	content, err := os.ReadFile(targetPath)
	require.NoError(t, err)
	require.NotEmpty(t, content)
}

func TestAuditExportRefusesADanglingSymbolicLink(t *testing.T) {
	linkPath := filepath.Join(t.TempDir(), "trail")
	require.NoError(t, os.Symlink(filepath.Join(t.TempDir(), "trail"), linkPath))
	_, err := writeTrail(func() (audit.Trail, error) { return audit.Trail{}, nil }, "", linkPath)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestDefaultTileDirectoryIsBesideTheTargetOfALink(t *testing.T) {
	targetDirectory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	targetPath, linkPath := filepath.Join(targetDirectory, "backup"), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(targetPath, nil, 0o600))
	require.NoError(t, os.Symlink(targetPath, linkPath))
	directory, err := getDefaultTileDirectory(linkPath)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(targetDirectory, "ledger-tiles"), directory)
}

func TestOutputFileNeverReplacesALinkedPipe(t *testing.T) {
	pipePath, linkPath := filepath.Join(t.TempDir(), "pipe"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	require.NoError(t, os.Symlink(pipePath, linkPath))
	require.ErrorContains(t, writeOutputFile(linkPath, func(io.Writer) error { return nil }), "regular file")
}

func TestDefaultTileDirectoryFollowsTheParentOfALinkedDirectory(t *testing.T) {
	linkPath := filepath.Join(t.TempDir(), "current")
	require.NoError(t, os.Symlink(t.TempDir(), linkPath))
	outputPath := linkPath + "/../ledger.backup"
	require.NoError(t, writeOutputFile(outputPath, func(io.Writer) error { return nil }))

	directory, err := getDefaultTileDirectory(outputPath)
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(filepath.Dir(directory), "ledger.backup"))
}

// See journal/bugs/readers/meds-pull-fails-on-linked-data-directory.md.
func TestPullCountsTheFilesOfALinkedDataDirectoryOnce(t *testing.T) {
	for name, target := range map[string]string{"outside": "../disk", "inside": "disk", "hidden": ".disk"} {
		t.Run(name, func(t *testing.T) {
			output := pullOutput{directory: filepath.Join(t.TempDir(), "meds"), dataName: "data"}
			require.NoError(t, os.MkdirAll(output.directory, 0o700))
			require.NoError(t, os.MkdirAll(filepath.Join(output.directory, target, "train"), 0o700))
			require.NoError(t, os.Symlink(target, output.getDataDirectory()))
			for _, path := range []string{"other.parquet", "data/0.parquet", "data/train/0.parquet"} {
				require.NoError(t, os.WriteFile(filepath.Join(output.directory, path), nil, 0o600))
			}
			count, err := output.countParquetFiles()
			require.NoError(t, err)
			require.Equal(t, 3, count)
		})
	}
}
