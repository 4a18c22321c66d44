package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestRetirementWaitsForACoordinatorWhoseDiskPredatesTheRotation(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	profileDirectory, snapshotDirectory := a.getPath("coordinator-3"), t.TempDir()
	killProcess(t, a.directory, "coordinator-3")
	require.NoError(t, os.CopyFS(snapshotDirectory, os.DirFS(profileDirectory)))
	a.startStoppedProcesses(t)
	a.runAsOperator(t, "rotate-keys")
	for _, member := range []string{"reader", "auditor"} {
		a.runAs(member, "pool", "versions").requireExitStatus(t, 0)
	}
	a.waitForOutdatedMembers(t)
	killProcess(t, a.directory, "coordinator-3")
	require.NoError(t, os.RemoveAll(profileDirectory))
	require.NoError(t, os.CopyFS(profileDirectory, os.DirFS(snapshotDirectory)))
	a.startStoppedProcesses(t)

	isRefused := a.runAs("operator", "alliance", "retire-keys").exitStatus != 0
	secretPaths, err := filepath.Glob(filepath.Join(profileDirectory, "secrets-*.json"))
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, isRefused || len(secretPaths) > 0, "coordinator-3 holds only retired keys")
	})
}
