package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// A coordinator whose user owns neither its profile nor the volume has access only through the group.
func TestLedgerRestoredOntoAGroupVolumeIsWritableByTheGroup(t *testing.T) {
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
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, os.FileMode(0o070), info.Mode().Perm()&0o070)
	})
}
