package pebblestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

func TestScrubFindsCorruptionOfCachedBlocks(t *testing.T) {
	directory := createDatabase(t)
	store := openStore(t, directory)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	scrubStore := func() { store.VerifyTables(t.Context(), rate.NewLimiter(rate.Inf, 1)) }
	readStore := func() { core.ReadPairs(store, nil, 1<<30) }
	require.NoError(t, store.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	readStore()
	require.NotPanics(t, scrubStore)

	path := store.listTablePaths()[0]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[10] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.NotPanics(t, readStore, "the block cache hides the corruption from an iterator")
	require.Panics(t, scrubStore)
	require.FileExists(t, filepath.Join(directory, databaseDirectory, corruptionMarker))
}
