package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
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
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, paths) })
}
