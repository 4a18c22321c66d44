package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeWithoutAnArchiveIsNotFullyRedundant(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Storage[0]
	path := filepath.Join(node.DataDirectory, "archive", "ledger")
	for range 3 {
		c.waitForFullRedundancy(node)
		require.FileExists(t, path)
		require.NoError(t, os.Remove(path))
	}
}
