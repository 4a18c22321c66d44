package durable

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedWriteLeavesNoTemporaryFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, MakeDirectory(filepath.Join(directory, "occupied", "child")))
	require.Error(t, WriteFile(filepath.Join(directory, "occupied"), []byte("content")))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func BenchmarkWriteFile(b *testing.B) {
	for _, size := range []int{700_000, 15_700_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			path := filepath.Join(b.TempDir(), "file")
			content := make([]byte, size)
			for b.Loop() {
				require.NoError(b, WriteFile(path, content))
			}
		})
	}
}
