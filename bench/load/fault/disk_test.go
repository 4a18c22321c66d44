package fault

import (
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestSecondPassAppliesChangesAndDeletions(t *testing.T) {
	source := t.TempDir()
	destination := filepath.Join(t.TempDir(), "copy")
	require.NoError(
		t,
		os.CopyFS(source, fstest.MapFS{"log/1": {Data: []byte("a")}, "log/2": {Data: []byte("b")}, "table": {}}),
	)
	copied, err := synchronizeTree(source, destination, nil)
	require.NoError(t, err)

	require.NoError(t, os.Remove(filepath.Join(source, "log/1")))
	require.NoError(t, os.WriteFile(filepath.Join(source, "log/2"), []byte("bc"), 0o600))
	_, err = synchronizeTree(source, destination, copied)
	require.NoError(t, err)

	require.FileExists(t, filepath.Join(destination, "table"))
	require.NoFileExists(t, filepath.Join(destination, "log/1"))
	content, err := os.ReadFile(filepath.Join(destination, "log/2"))
	require.NoError(t, err)
	require.Equal(t, "bc", string(content))
}

func TestCorruptDiskFlipsBitsOrFails(t *testing.T) {
	directory := t.TempDir()
	random := rand.New(rand.NewPCG(1, 2))
	require.ErrorContains(t, corruptDisk(directory, random), "no data")

	path := filepath.Join(directory, "shards")
	require.NoError(t, os.WriteFile(path, make([]byte, 1<<20), 0o600))
	require.NoError(t, corruptDisk(directory, random))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	bitCount := 0
	for _, value := range content {
		bitCount += bits.OnesCount8(value)
	}
	require.Equal(t, flippedBitCount, bitCount)
}
