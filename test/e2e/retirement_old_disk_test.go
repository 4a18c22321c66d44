package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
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

	refusal := a.runAs("operator", "alliance", "retire-keys")
	refusal.requireExitStatus(t, 1)
	require.Contains(t, refusal.stderr, "coordinator-3 lacks the private keys of generation 2")

	// An unreachable coordinator does not block the retirement.
	killProcess(t, a.directory, "coordinator-3")
	a.runAsOperator(t, "retire-keys")
}
