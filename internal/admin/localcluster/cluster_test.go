package localcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/files/directories-beside-a-link.md.
func TestClusterDirectoryIgnoresALinkToTheWorkingDirectory(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(root+"/disk/day", 0o700))
	require.NoError(t, os.Symlink("disk/day", root+"/current"))
	t.Chdir(root + "/current")

	cluster, err := Open("../alliance")
	require.NoError(t, err)
	require.Equal(t, root+"/disk/alliance", cluster.Directory)
}
