//go:build unix

package client

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledSynchronizationDelaysNoReadAndLosesNoVersion(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	profile.readLog(pool, "a")
	require.NoError(t, syscall.Mkfifo(pool.getStatePath(), 0o600))
	pool.background.Go(func() { pool.synchronizeState(t.Context()) })
	// OpenFile returns once synchronizeState has opened the state file. Its read then blocks until Close.
	pipe, err := os.OpenFile(pool.getStatePath(), os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, os.Remove(pool.getStatePath()))

	expected := profile.readLog(pool, "ab")
	_, err = pool.OpenVersion(t.Context(), 1)
	require.NoError(t, err)

	require.NoError(t, pipe.Close())
	pool.background.Wait()
	pool.SaveState()
	require.Equal(t, expected, profile.loadSavedTree())
}
