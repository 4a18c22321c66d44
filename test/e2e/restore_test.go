package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

func (a alliance) startProcesses(t *testing.T, names ...string) {
	local, err := localcluster.Open(a.directory)
	require.NoError(t, err)
	local.Executable, local.IsDetached = filepath.Join(binaryDirectory, "cirrus"), true
	for _, name := range names {
		require.NoError(t, local.FindProcess(name).Start())
	}
}

// destroyDisks kills the named nodes at once, and deletes their data.
func (a alliance) destroyDisks(t *testing.T, names ...string) {
	for _, name := range names {
		killProcess(t, a.directory, name)
	}
	for _, name := range names {
		require.NoError(t, os.RemoveAll(a.getPath(name+"/data")))
	}
}

func (a alliance) runRestore(name string, arguments ...string) commandResult {
	return runCommand("cirrus", append([]string{"alliance", "restore", "--dir", a.getPath(name)}, arguments...)...)
}

// The subtests are the rows of the table in docs/guide/recovery.md. Each continues the previous one's alliance.
func TestEachDisasterHasItsRecovery(t *testing.T) {
	a := startTrainedAlliance(t)
	coordinators := []string{"coordinator-1", "coordinator-2", "coordinator-3"}
	storageNodes := []string{"storage-1", "storage-2", "storage-3"}
	backupPath := a.getPath("ledger.backup")
	pinned := a.publishBatch(t, "site-1", "pinned")
	expectedFiles := a.pullVersion(t, pinned.Version, "published")
	a.runAsOperator(t, "backup", "--output", backupPath)
	last := a.publishBatch(t, "site-2", "after-backup")
	requireService := func(t *testing.T) {
		a.runAsOperator(t, "resume")
		require.Equal(t, expectedFiles, a.pullVersion(t, pinned.Version, "published"))
		require.Equal(t, last, a.publishBatch(t, "site-2", last.ReleaseID))
		last = a.publishBatch(t, "site-2", strings.ReplaceAll(filepath.Base(t.Name()), "_", "-"))
	}

	t.Run("power cut that destroys a host", func(t *testing.T) {
		for _, name := range append(coordinators, storageNodes...) {
			killProcess(t, a.directory, name)
		}
		a.startProcesses(t, "coordinator-1", "coordinator-2", "storage-1", "storage-2")
		require.Eventually(t, func() bool {
			status := a.runAs("operator", "alliance", "status")
			return strings.Contains(status.stdout+status.stderr, "declare-lost --name coordinator-3,storage-3")
		}, waitTimeout, pollInterval)
		a.runAsOperator(t, "declare-lost", "--name", "coordinator-3,storage-3")
		requireService(t)
		a.startProcesses(t, "coordinator-3", "storage-3")
		a.waitUntilHealthy(t)
	})

	t.Run("empty disks on every coordinator", func(t *testing.T) {
		a.destroyDisks(t, coordinators...)
		a.startProcesses(t, coordinators...)
		requireService(t)
	})

	t.Run("most coordinator hosts destroyed", func(t *testing.T) {
		a.destroyDisks(t, coordinators...)
		a.runRestore("coordinator-1").requireExitStatus(t, 2)
		a.runRestore("coordinator-1", "--force-quorum").requireExitStatus(t, 0)
		a.startProcesses(t, "coordinator-1")
		requireService(t)
		a.startProcesses(t, coordinators[1:]...)
		a.waitUntilHealthy(t)
	})

	t.Run("most disks of both tiers lost", func(t *testing.T) {
		for _, name := range storageNodes {
			killProcess(t, a.directory, name)
		}
		a.destroyDisks(t, coordinators...)
		// The shards and the catalogs remain, so that the new pool has files and replaces newer catalogs.
		for _, name := range storageNodes {
			require.NoError(t, os.RemoveAll(a.getPath(name+"/data/archive")))
		}
		a.startProcesses(t, storageNodes...)
		require.Eventually(t, func() bool {
			refusal := a.runRestore("coordinator-1", "--backup", backupPath).requireExitStatus(t, 1).stderr
			return strings.Contains(refusal, "--allow-new-pool-id") && !strings.Contains(refusal, "storage-3,") &&
				strings.Contains(refusal, "no answer from coordinator-2,coordinator-3;")
		}, waitTimeout, pollInterval)
		invitationPath, invitations := a.getPath("operator.invitation"), a.getPath("invitations")
		report := decodeOutput[restore.Report](t, a.runRestore("coordinator-1",
			"--backup", backupPath, "--allow-new-pool-id", "--output", invitationPath, "--json"), 0)
		a.startProcesses(t, coordinators...)
		a.runAs("operator", "alliance", "resume").requireExitStatus(t, 1)
		runCommand(
			"cirrus",
			"join",
			"--invitation",
			invitationPath,
			"--dir",
			a.getPath("operator"),
		).requireExitStatus(
			t,
			0,
		)

		a.runAsOperator(t, "invite", "--all", "--output", invitations)
		require.Contains(t, a.runAsOperator(t, "invite", "--all", "--output", invitations).stdout, "Wrote 0 ")
		for _, name := range decodeOutput[protocol.PoolReport](t, a.runAsOperator(t, "resume", "--json"), 0).RevokedMembers {
			path := filepath.Join(invitations, name+".invitation")
			runCommand("cirrus", "join", "--invitation", path, "--dir", a.getPath(name)).requireExitStatus(t, 0)
		}
		require.Eventually(t, func() bool {
			return len(
				decodeOutput[protocol.PoolReport](t, a.runAsOperator(t, "resume", "--json"), 0).UnconfirmedSites,
			) == 0
		}, waitTimeout, pollInterval)
		last = a.publishBatch(t, "site-2", "new-pool")
		require.Greater(t, last.Version, report.Version)
		requireService(t)
		exportPath := a.getPath("new-pool.jsonl")
		a.runAs("auditor", "audit", "export", "--output", exportPath).requireExitStatus(t, 0)
		a.runAs("auditor", "audit", "verify", exportPath).requireExitStatus(t, 0)
		a.runAsOperator(t, "rotate-keys")
		a.runAsOperator(t, "add-node", "--role", "storage", "--name", "storage-4", "--address", chooseAddress(t),
			"--output", a.getPath("storage-4"))
		a.startStoppedProcesses(t)
		a.waitUntilHealthy(t)
	})

	t.Run("most storage hosts destroyed", func(t *testing.T) {
		a.destroyDisks(t, storageNodes...)
		a.stopProcess(t, "coordinator-1")
		a.runRestore("coordinator-1", "--remove", strings.Join(storageNodes, ",")).requireExitStatus(t, 0)
		a.startProcesses(t, "coordinator-1")
		for _, name := range storageNodes {
			a.runAsOperator(t, "remove-node", "--name", name, "--abandon-lost-files")
		}
		require.Equal(t, last, a.publishBatch(t, "site-2", last.ReleaseID))
		a.publishBatch(t, "site-2", "one-storage-node")
	})
}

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
	profile, err := profilestore.Load(a.getPath("operator"))
	require.NoError(t, err)
	profile.Coordinators, err = localcluster.ChooseAddresses(len(coordinators))
	require.NoError(t, err)
	require.NoError(t, profilestore.Save(a.getPath("operator"), profile))
	require.Eventually(t, func() bool {
		return strings.Contains(a.runAs("operator", "alliance", "status").stdout, "declare-lost --name coordinator-3")
	}, waitTimeout, pollInterval)

	result := a.runAs("operator", "alliance", "declare-lost", "--name", "coordinator-3")
	require.Zero(t, result.exitStatus, result.stderr)
}
