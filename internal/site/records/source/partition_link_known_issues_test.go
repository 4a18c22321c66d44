package source

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/partition-of-a-linked-working-directory.md.
func TestLinkedWorkingDirectoryKeepsItsPartitions(t *testing.T) {
	root := t.TempDir()
	partition, link := filepath.Join(root, "sex=F"), filepath.Join(root, "current")
	require.NoError(t, os.Mkdir(partition, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(partition, "0.parquet"), nil, 0o600))
	require.NoError(t, os.Symlink(partition, link))
	t.Chdir(partition)
	require.Len(t, listPartitionFields("0.parquet"), 1)

	t.Chdir(link) // Like a shell, this sets $PWD to the link.
	fields := listPartitionFields("0.parquet")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Len(t, fields, 1) })
}
