package source

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/files/partition-of-a-linked-working-directory.md.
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
	require.Len(t, fields, 1)
}

func TestLinkNamedAsAPartitionKeepsItsField(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Mkdir(root+"/year=2024", 0o700))
	require.NoError(t, os.Symlink(t.TempDir(), root+"/year=2024/sex=F"))
	t.Chdir(root + "/year=2024/sex=F")
	require.Len(t, listPartitionFields("0.parquet"), 2)
	require.Empty(t, listPartitionFields("../0.parquet"), "the parent of the link's target is not year=2024")
}
