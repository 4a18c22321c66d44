package archive

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedSyncDiscardsTheUnsyncedFrames(t *testing.T) {
	f := writeArchive(t)
	f.lastSyncTime = time.Time{}
	require.NoError(t, f.appendFrame(encodeFrame(4)))
	expected := f.extent

	f.lastSyncTime = time.Now().Add(time.Hour)
	require.NoError(t, f.appendFrame(encodeFrame(5)))
	f.lastSyncTime = time.Time{}
	f.syncFile = func(*os.File) error { return syscall.EIO }
	require.ErrorIs(t, f.appendFrame(encodeFrame(6)), syscall.EIO)
	require.Equal(t, expected, f.extent, "the next poll must fetch the frames again")
	require.NoError(t, f.load())
	require.Equal(t, expected, f.extent)
}
