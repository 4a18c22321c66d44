package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLedgerThatRootRestoresBelongsToTheOwnerOfTheProfile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.waitUntilHealthy(t)
	for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
		killProcess(t, a.directory, name)
	}
	profileDirectory, dataDirectory := a.getPath("coordinator-1"), a.getPath("coordinator-1/data")
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	for _, path := range []string{profileDirectory, dataDirectory} {
		require.NoError(t, os.Chown(path, siteUserID, siteUserID))
	}

	runCommand("cirrus", "alliance", "restore", "--dir", profileDirectory, "--force-quorum").requireExitStatus(t, 0)
	paths := listFilesOfOtherUsers(t, dataDirectory)
	require.Empty(t, paths)

	// A restore that fails has created the data directory and the database by then.
	require.NoError(t, os.RemoveAll(dataDirectory))
	backupPath := a.getPath("corrupt.backup")
	require.NoError(t, os.WriteFile(backupPath, []byte("corrupt"), 0o600))
	runCommand("cirrus", "alliance", "restore", "--dir", profileDirectory, "--backup", backupPath).
		requireExitStatus(t, 1)
	require.Empty(t, listFilesOfOtherUsers(t, dataDirectory))
}
