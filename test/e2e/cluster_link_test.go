package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestClusterDirectoryIsRelativeToTheTargetOfALinkedWorkingDirectory(t *testing.T) {
	t.Parallel()
	linkPath := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(filepath.Join(startCluster(t, "--sites", "1"), "logs"), linkPath))

	command := newCommand("cirrus", "cluster", "down", "--dir", "..")
	command.Dir = linkPath // This also sets PWD, as a shell does.
	output, err := command.CombinedOutput()
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err, "%s", output) })
}
