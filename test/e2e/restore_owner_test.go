package e2e

import (
	"os"
	"path/filepath"
	"syscall"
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

// A coordinator whose user owns neither its profile nor the volume has access only through the group.
func TestLedgerRestoredOntoAGroupVolumeIsWritableByTheGroup(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root restores for another user")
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
	require.NoError(t, os.Chmod(dataDirectory, 0o770|os.ModeSetgid))

	runCommand("cirrus", "alliance", "restore", "--dir", profileDirectory, "--force-quorum").requireExitStatus(t, 0)
	info, err := os.Stat(filepath.Join(dataDirectory, "replica"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o070), info.Mode().Perm()&0o070)
}

func TestRestoreByRootKeepsTheGroupOfAnExistingDataDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	t.Parallel()
	const administratorID, serviceGroupID = siteUserID, siteUserID + 1
	a := alliance{startCluster(t, "--sites", "1")}
	a.waitUntilHealthy(t)
	for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
		killProcess(t, a.directory, name)
	}
	profileDirectory, dataDirectory := a.getPath("coordinator-1"), a.getPath("coordinator-1/data")
	require.NoError(t, os.Chown(profileDirectory, administratorID, administratorID))
	require.NoError(t, os.Chown(dataDirectory, 0, serviceGroupID))
	require.NoError(t, os.Chmod(dataDirectory, 0o770))

	runCommand("cirrus", "alliance", "restore", "--dir", profileDirectory, "--force-quorum").requireExitStatus(t, 0)
	info, err := os.Stat(dataDirectory)
	require.NoError(t, err)
	require.EqualValues(t, serviceGroupID, info.Sys().(*syscall.Stat_t).Gid)
}

func TestLedgerThatRootRestoresOntoAGroupVolumeBelongsToTheOwnerOfTheProfile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	t.Parallel()
	const volumeGroupID = siteUserID + 1
	a := alliance{startCluster(t, "--sites", "1")}
	a.waitUntilHealthy(t)
	for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
		killProcess(t, a.directory, name)
	}
	profileDirectory, dataDirectory := a.getPath("coordinator-1"), a.getPath("coordinator-1/data")
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	require.NoError(t, os.Chown(profileDirectory, siteUserID, siteUserID))
	require.NoError(t, os.Chown(dataDirectory, 0, volumeGroupID))
	require.NoError(t, os.Chmod(dataDirectory, 0o770|os.ModeSetgid))

	runCommand("cirrus", "alliance", "restore", "--dir", profileDirectory, "--force-quorum").requireExitStatus(t, 0)
	paths := listFilesOfOtherUsers(t, filepath.Join(dataDirectory, "replica"))
	require.Empty(t, paths)
}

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
