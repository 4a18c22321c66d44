package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbsolutePathIgnoresALinkToTheWorkingDirectory(t *testing.T) {
	parent, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	for _, name := range []string{"job", "site"} {
		require.NoError(t, os.Mkdir(filepath.Join(parent, name), 0o700))
	}
	require.NoError(t, os.Symlink(filepath.Join(parent, "job"), link))
	t.Chdir(link)
	expected, err := filepath.EvalSymlinks(filepath.Join(parent, "site"))
	require.NoError(t, err)
	require.Equal(t, expected, makePathAbsolute("../site"))
}
