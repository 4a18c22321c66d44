package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
)

func TestRemoveNodeReturnsDuringARestore(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	local, err := localcluster.Open(a.directory)
	require.NoError(t, err)
	local.Executable = filepath.Join(binaryDirectory, "cirrus")
	local.IsDetached = true
	coordinators := local.ListProcesses(protocol.RoleCoordinator)
	for _, process := range coordinators {
		killProcess(t, a.directory, process.Name)
	}
	for _, process := range coordinators[1:] {
		require.NoError(t, os.RemoveAll(a.getPath(process.Name+"/data")))
	}
	killProcess(t, a.directory, "storage-3")
	runCommand("cirrus", "alliance", "restore", "--dir", a.getPath(coordinators[0].Name), "--force-quorum").
		requireExitStatus(t, 0)
	require.NoError(t, localcluster.ApplyToProcesses(coordinators, (*localcluster.Process).Start))

	result := a.runAs("operator", "alliance", "remove-node", "--name", "storage-3").requireExitStatus(t, 0)
	require.Contains(t, result.stdout, "will be drained after")
	a.runAsOperator(t, "resume")
}

// See journal/bugs/recovery/remove-node-succeeds-before-resume.md.
func TestRemovalOfARunningNodeFailsUntilTheRestoreIsResumed(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1", "--coordinators", "1")}
	local, err := localcluster.Open(a.directory)
	require.NoError(t, err)
	local.Executable = filepath.Join(binaryDirectory, "cirrus")
	local.IsDetached = true
	killProcess(t, a.directory, "coordinator-1")
	runCommand("cirrus", "alliance", "restore", "--dir", a.getPath("coordinator-1"), "--force-quorum").
		requireExitStatus(t, 0)
	require.NoError(t, local.FindProcess("coordinator-1").Start())

	result := a.runAs("operator", "alliance", "remove-node", "--name", "storage-3").requireExitStatus(t, 1)
	require.Contains(t, result.stderr, "keep it running")
	a.runAsOperator(t, "resume")
	result = a.runAs("operator", "alliance", "remove-node", "--name", "storage-3").requireExitStatus(t, 0)
	require.Contains(t, result.stdout, "can be shut down")
}
