//go:build unix

package state

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHungMirrorFailsLikeAMissingOne(t *testing.T) {
	t.Parallel()
	site, mirrorPath := createMirroredSite(t)
	createArtifact(t, site)
	require.NoError(t, os.Rename(mirrorPath, mirrorPath+".saved"))
	require.NoError(t, syscall.Mkfifo(mirrorPath, 0o600))
	// Reads of the FIFO block until this is closed, as on a hung network mount.
	writer, err := os.OpenFile(mirrorPath, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = writer.Close() })

	fitErrors := make(chan error, 1)
	go func() { fitErrors <- tryFits(site, newFit(tenth)) }()
	select {
	case err := <-fitErrors:
		require.ErrorContains(t, err, "cirrus site configure --mirror")
	case <-time.After(time.Minute):
		require.FailNow(t, "the fit still waits for the mirror")
	}
	require.NoError(t, site.SetMirror(filepath.Join(t.TempDir(), "mirror")))
	requireSpent(t, site, tenth)

	require.NoError(t, os.Rename(mirrorPath+".saved", mirrorPath))
	require.NoError(t, writer.Close())
	require.Eventually(t, func() bool { return site.SetMirror(mirrorPath) == nil }, time.Minute, 10*time.Millisecond)
	requireSpent(t, site, tenth)
}
