package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReaderWithAForkedKeyHistoryReadsAfterARenewal(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "first")
	stopCluster := func() { runCommand("cirrus", "cluster", "down", "--dir", a.directory).requireExitStatus(t, 0) }
	replaceKeys := func() {
		a.startStoppedProcesses(t)
		a.runAsOperator(t, "rotate-keys")
		a.runAsOperator(t, "retire-keys", "--force")
		a.waitUntilHealthy(t)
	}
	snapshotDirectory := t.TempDir()
	stopCluster()
	require.NoError(t, os.CopyFS(snapshotDirectory, os.DirFS(a.directory)))
	replaceKeys()
	a.runAs("reader", "pool", "versions").requireExitStatus(t, 0)
	// Every member but the reader returns to the snapshot, and follows another rotation.
	stopCluster()
	require.NoError(t, os.RemoveAll(filepath.Join(snapshotDirectory, "reader")))
	require.NoError(t, os.Rename(a.getPath("reader"), filepath.Join(snapshotDirectory, "reader")))
	require.NoError(t, os.RemoveAll(a.directory))
	require.NoError(t, os.Rename(snapshotDirectory, a.directory))
	replaceKeys()
	invitationPath := a.getPath("reader.invitation")
	a.runAsOperator(t, "invite", "--name", "reader", "--role", "reader", "--renew", "--output", invitationPath)
	runCommand("cirrus", "join", "--invitation", invitationPath, "--dir", a.getPath("reader")).requireExitStatus(t, 0)

	result := a.runAs("reader", "pool", "versions")
	require.Zero(t, result.exitStatus, result.stderr)
}
