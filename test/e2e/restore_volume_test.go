package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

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
