package shardstore

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexThatIsBehindOnAFullDiskDeniesNoShard(t *testing.T) {
	// The file size limit would also apply to the log that the go command asks tests to write.
	const childVariable = "CIRRUS_TEST_FULL_DISK"
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run", t.Name(), "-test.timeout", "1m")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	directory := t.TempDir()
	indexDirectory := filepath.Join(directory, "index")
	oldIndex := filepath.Join(t.TempDir(), "index")
	store := openStore(t, directory)
	require.NoError(t, putShard(store, 0))
	require.NoError(t, store.Close())
	require.NoError(t, os.CopyFS(oldIndex, os.DirFS(indexDirectory)))
	store = openStore(t, directory)
	require.NoError(t, putShard(store, 1))
	require.NoError(t, store.Close())
	require.NoError(t, os.RemoveAll(indexDirectory))
	require.NoError(t, os.Rename(oldIndex, indexDirectory))

	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max}))
	store = openStore(t, directory)
	require.True(t, store.Contains(makeAttempt(0)))
	_, err := store.Get(makeAttempt(1))
	require.Error(t, err)
	require.NotErrorIs(t, err, fs.ErrNotExist)
	require.Error(t, putShard(store, 2))

	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.NoError(t, putShard(store, 2))
	requireShards(t, store, 0, 1, 2)
}
