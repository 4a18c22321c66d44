package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClusterDirectoryIsRelativeToTheTargetOfALinkedWorkingDirectory(t *testing.T) {
	t.Parallel()
	linkPath := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(filepath.Join(startCluster(t, "--sites", "1"), "logs"), linkPath))

	command := newCommand("cirrus", "cluster", "down", "--dir", "..")
	command.Dir = linkPath // This also sets PWD, as a shell does.
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
