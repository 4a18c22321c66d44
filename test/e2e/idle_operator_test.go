package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

func TestDeclareLostDiscoversReplacedCoordinators(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.waitUntilHealthy(t)
	local, err := localcluster.Open(a.directory)
	require.NoError(t, err)
	local.Executable = filepath.Join(binaryDirectory, "cirrus")
	local.IsDetached = true
	coordinators := local.ListProcesses(protocol.RoleCoordinator)
	nodes := append(local.ListProcesses(protocol.RoleStorage), coordinators...)
	require.NoError(t, localcluster.ApplyToProcesses(nodes, (*localcluster.Process).Kill))
	require.NoError(t, localcluster.ApplyToProcesses(nodes[:len(nodes)-1], (*localcluster.Process).Start))
	// A profile that was idle during the replacement of every coordinator lists only unused addresses.
	profile, err := pki.LoadProfile(a.getPath("operator"))
	require.NoError(t, err)
	profile.Coordinators, err = localcluster.ChooseAddresses(len(coordinators))
	require.NoError(t, err)
	require.NoError(t, pki.SaveProfile(a.getPath("operator"), profile))
	require.Eventually(t, func() bool {
		return strings.Contains(a.runAs("operator", "alliance", "status").stdout, "declare-lost --name coordinator-3")
	}, waitTimeout, pollInterval)

	result := a.runAs("operator", "alliance", "declare-lost", "--name", "coordinator-3")
	require.Zero(t, result.exitStatus, result.stderr)
}
