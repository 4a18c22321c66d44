package shardstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedDirectTransferIsRepeatedBuffered(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	expected := []byte("unaligned")
	actual := make([]byte, 9)
	setDirectIO(file, true)
	if _, err := file.WriteAt(expected, 1); err == nil {
		t.Skip("this file system requires no alignment")
	}
	_, writeError := directFile{file}.WriteAt(expected, 1)
	setDirectIO(file, true)
	_, readError := directFile{file}.ReadAt(actual, 1)
	require.NoError(t, errors.Join(writeError, readError))
	require.Equal(t, expected, actual)
}

func TestDirectAndBufferedShardsShareASegment(t *testing.T) {
	store := openStore(t, t.TempDir())
	// Shard 1100 exceeds maxCachedShardSize, and shard 9000 also writeBufferSize.
	numbers := []int{1, 1100, 2, 9000, 3, 1101}
	for index, number := range numbers {
		require.NoError(t, putShard(store, number))
		requireShards(t, store, numbers[:index+1]...)
	}
	require.NoError(t, store.Delete(makeAttempt(1100)))
	requireShards(t, reopenWithoutIndex(t, store), 1, 2, 9000, 3, 1101)
}
