package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (a alliance) addStorageNode(t *testing.T, name, outputName string) commandResult {
	return a.runAs("operator", "alliance", "add-node", "--role", "storage", "--name", name,
		"--address", chooseAddress(t), "--output", a.getPath(outputName))
}

func (a alliance) listStorageNames(t require.TestingT) []string {
	operator, err := rpc.OpenClient(a.getPath("operator"))
	require.NoError(t, err)
	directory, err := operator.GetDirectory(context.Background(), 0)
	require.NoError(t, err)
	return protocol.ListNames(directory.StorageNodes)
}

func TestRemoveNodeWaitsForTheDrainOfAnUnfinishedAddition(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	operator, err := rpc.OpenClient(a.getPath("operator"))
	require.NoError(t, err)
	defer operator.Close()
	requireNodes := func(t require.TestingT, holders, targets []string) {
		directory, err := operator.GetDirectory(context.Background(), 0)
		require.NoError(t, err)
		require.ElementsMatch(t, holders, protocol.ListNames(directory.StorageNodes))
		require.ElementsMatch(t, targets, protocol.ListNames(directory.NextStorageNodes))
	}
	// Two of the three archives acknowledge commands. No migration finishes while storage-1 is stopped and
	// storage-5 has never started.
	a.stopProcess(t, "storage-1")
	a.addStorageNode(t, "storage-5", "unused/storage-5").requireExitStatus(t, 0)
	a.addStorageNode(t, "storage-4", "unused/storage-4").requireExitStatus(t, 0)
	remaining := []string{"storage-1", "storage-2", "storage-3", "storage-5"}
	all := append([]string{"storage-4"}, remaining...)
	requireNodes(t, remaining, all)

	results := make(chan commandResult, 1)
	go func() { results <- a.runAs("operator", "alliance", "remove-node", "--name", "storage-4") }()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		requireNodes(collect, all, remaining)
	}, waitTimeout, pollInterval)
	require.Never(t, func() bool { return len(results) > 0 }, 10*pollInterval, pollInterval,
		"remove-node returned while the ledger lists the node")
	requireNodes(t, all, remaining)

	a.startStoppedProcesses(t)
	a.runAsOperator(t, "remove-node", "--name", "storage-5")
	(<-results).requireExitStatus(t, 0)
	require.NotContains(t, a.listStorageNames(t), "storage-4")
}

func TestAddNodeRefusesAUsedName(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	result := a.addStorageNode(t, "storage-1", "unused/first").requireExitStatus(t, 1)
	require.Contains(t, result.stderr, "choose another name")
	require.NoDirExists(t, a.getPath("unused/first"))

	a.runAsOperator(t, "remove-node", "--name", "storage-3")
	result = a.addStorageNode(t, "storage-3", "unused/second").requireExitStatus(t, 1)
	require.Contains(t, result.stderr, "choose another name")
	result = a.runAs("operator", "alliance", "add-node", "--role", "coordinator", "--name", "storage-3",
		"--address", chooseAddress(t), "--output", a.getPath("unused/third")).requireExitStatus(t, 1)
	require.Contains(t, result.stderr, "choose another name")
}

func TestAddNodeReplacesAnUnusedCoordinatorProfileFromBeforeARotation(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	addCoordinator := func(address, outputName string) commandResult {
		return a.runAs("operator", "alliance", "add-node", "--role", "coordinator", "--name", "coordinator-4",
			"--address", address, "--output", a.getPath(outputName))
	}
	// The refusal leaves the profile behind.
	removed, err := profilestore.Load(a.getPath("storage-3"))
	require.NoError(t, err)
	addCoordinator(removed.Address, "unused/first").requireExitStatus(t, 1)
	a.runAsOperator(t, "remove-node", "--name", "storage-3")
	a.runAsOperator(t, "rotate-keys")

	require.NoError(t, os.Mkdir(a.getPath("unused/first/data"), 0o700))
	result := addCoordinator(removed.Address, "unused/first").requireExitStatus(t, 1)
	require.Contains(t, result.stderr, "before a key rotation")
	require.NoError(t, os.Remove(a.getPath("unused/first/data")))
	addCoordinator(removed.Address, "unused/first").requireExitStatus(t, 0)
	require.DirExists(t, a.getPath("unused/first.before-rotation-2"))
}

func TestRepeatOfAFinishedRemovalOfACoordinatorSucceeds(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.runAsOperator(t, "remove-node", "--name", "coordinator-3")

	result := a.runAs("operator", "alliance", "remove-node", "--name", "coordinator-3")
	require.Zero(t, result.exitStatus, result.stderr)
}

func TestRepeatOfAFinishedRemoveNodeSucceeds(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.waitUntilHealthy(t)
	a.runAsOperator(t, "remove-node", "--name", "storage-3")

	result := a.runAs("operator", "alliance", "remove-node", "--name", "storage-3")
	require.Zero(t, result.exitStatus, result.stderr)
}

func TestLostFileBlocksNoPullAfterItsRecall(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "lost")
	for _, name := range []string{"storage-1", "storage-2", "storage-3"} {
		killProcess(t, a.directory, name)
		require.NoError(t, os.RemoveAll(a.getPath(name+"/data")))
	}
	a.startStoppedProcesses(t)
	beforeRecall := a.publishBatch(t, "site-2", "intact").Version
	a.runAsOperator(t, "recall", "--site", "site-1", "--release-id", "lost", "--reason", "the file is lost")

	pullPublished := func(expectedExitStatus int, flags ...string) commandResult {
		outputDirectory := t.TempDir()
		arguments := []string{"pool", "pull", "--table", "labs", "--view", "published", "--output", outputDirectory}
		result := a.runAs("reader", append(arguments, flags...)...).requireExitStatus(t, expectedExitStatus)
		paths, err := filepath.Glob(filepath.Join(outputDirectory, "*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		require.Contains(t, paths[0], "site-2")
		return result
	}
	pullPublished(0)
	require.Contains(
		t,
		pullPublished(1, "--version", strconv.FormatInt(beforeRecall, 10)).stderr,
		"the latest version leaves it out",
	)
}
