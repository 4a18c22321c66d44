package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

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
