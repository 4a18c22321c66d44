package e2e

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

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
