package shardstore

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// countBlocksRead returns the number of blocks that action reads from the medium.
func countBlocksRead(t *testing.T, action func() error) int64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	require.NoError(t, action())
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return after.Inblock - before.Inblock
}

// The page cache may still hold the good bytes of a record that the medium has corrupted.
func TestRepairIsDiscardedOnlyAfterReadingTheMedium(t *testing.T) {
	const number = 100
	store := openStore(t, t.TempDir())
	require.NoError(t, putShard(store, number))
	requireShards(t, store, number)
	expected := countBlocksRead(t, func() error {
		_, err := store.GetFromDisk(makeAttempt(number))
		return err
	})
	require.GreaterOrEqual(t, countBlocksRead(t, func() error { return putShard(store, number) }), expected)
}
