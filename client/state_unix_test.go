//go:build unix

package client

import (
	"context"
	"os"
	"syscall"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

func TestFailedReadOfTheStateFileKeepsTheSavedCheckpoint(t *testing.T) {
	profile := startSharedProfile(t)
	profile.saveLog("a")
	gateway := profile.openClient()
	expected := profile.saveLog("abc")

	// A loop of symbolic links fails the read with ELOOP. Permissions would not stop root.
	statePath := gateway.getStatePath()
	contentPath, targetPath := statePath+".content", statePath+".target"
	require.NoError(t, os.Rename(statePath, contentPath))
	require.NoError(t, os.Symlink(targetPath, statePath))
	require.NoError(t, os.Symlink(statePath, targetPath))
	_, err := gateway.GetLatest(t.Context())
	require.ErrorIs(t, err, syscall.ELOOP)
	gateway.SaveState()
	require.NoError(t, os.Rename(contentPath, targetPath))

	actual := profile.loadSavedTree()
	require.Equal(t, expected.N, actual.N)
}

func TestStalledDiskDelaysOnlyANewVersion(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	profile.readLog(pool, "a")
	require.NoError(t, os.Remove(pool.getStatePath()))
	require.NoError(t, syscall.Mkfifo(pool.getStatePath(), 0o600))
	profile.sites.Store(new("ab"))
	ctx, cancel := context.WithCancel(t.Context())
	failures := make(chan error)
	go func() {
		_, err := pool.GetLatest(ctx)
		failures <- err
	}()
	// OpenFile returns once the client has opened the state file. Its read then blocks until Close.
	pipe, err := os.OpenFile(pool.getStatePath(), os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, os.Remove(pool.getStatePath()))
	_, err = pool.OpenVersion(t.Context(), 1)
	require.NoError(t, err)
	cancel()
	require.ErrorIs(t, <-failures, ErrUnavailable)

	require.NoError(t, pipe.Close())
	require.Equal(t, profile.readLog(pool, "ab"), profile.loadSavedTree())
}

func TestSuspendedHolderOfTheLockStopsNoReader(t *testing.T) {
	profile := startSharedProfile(t)
	pool := profile.openClient()
	lock := flock.New(pool.rpc.Identity.Directory, flock.SetFlag(os.O_RDONLY))
	require.NoError(t, lock.Lock())
	require.Equal(t, profile.readLog(pool, "a"), profile.loadSavedTree())
	require.NoError(t, lock.Close())
}
