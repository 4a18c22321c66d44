package shardstore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfASegmentIsIgnored(t *testing.T) {
	store := openStore(t, t.TempDir())
	require.NoError(t, putShard(store, 1))
	path := store.getPath(store.activeEnd.Segment)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".bak", content, 0o600))
	store = reopenWithoutIndex(t, store)
	requireShards(t, store, 1)

	require.NoError(t, os.Remove(path))
	requireShards(t, reopenWithoutIndex(t, store))
}
