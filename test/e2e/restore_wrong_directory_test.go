package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreOfADirectoryWithoutAProfileChangesNoOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	t.Parallel()
	directory := t.TempDir()
	dataDirectory := filepath.Join(directory, "data")
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, "records.csv"), nil, 0o600))
	require.NoError(t, os.Chown(directory, siteUserID, siteUserID))
	expectedPaths := listFilesOfOtherUsers(t, dataDirectory)
	require.NotEmpty(t, expectedPaths)

	runCommand("cirrus", "alliance", "restore", "--dir", directory, "--force-quorum").requireExitStatus(t, 1)
	paths := listFilesOfOtherUsers(t, dataDirectory)
	require.Equal(t, expectedPaths, paths)
}
