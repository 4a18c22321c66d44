package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPullFollowsTheParentOfALinkedDirectory(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "first")
	directory := t.TempDir()
	linkPath, unrelatedDirectory := filepath.Join(directory, "current"), filepath.Join(directory, "labs")
	require.NoError(t, os.Symlink(t.TempDir(), linkPath))
	require.NoError(t, os.Mkdir(unrelatedDirectory, 0o700))

	a.runAs("reader", "pool", "pull", "--table", "labs", "--view", "published", "--output", linkPath+"/../labs").
		requireExitStatus(t, 0)

	files, err := os.ReadDir(unrelatedDirectory)
	require.NoError(t, err)
	require.Empty(t, files)
}
