//go:build unix

package state

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/slowtest"
)

func TestHungMirrorFailsLikeAMissingOne(t *testing.T) {
	slowtest.SkipIfShort(t)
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

func TestFitIsKeptIfTheMirrorFailsAfterItsCharge(t *testing.T) {
	site, mirrorPath := createMirroredSite(t)
	rollBack := takeBackup(t, site)
	fit := newFit(tenth)
	fit.BuildModel = func() ([]byte, error) { return []byte("model"), os.Rename(mirrorPath, mirrorPath+".saved") }
	require.NoError(t, tryFits(site, fit))
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	require.Len(t, artifacts, 1)

	require.NoError(t, os.Rename(mirrorPath+".saved", mirrorPath))
	requireSpent(t, site, tenth)
	rollBack()
	status, err := site.GetBudget()
	require.NoError(t, err)
	require.Len(t, status.Charges, 1)
	require.Equal(t, artifacts[0].ID, status.Charges[0].ArtifactID)
}
