package membership

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A file in place of the data directory fails the save, as a full disk does.
func TestFailedSaveOfTheDirectoryIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dataDirectory := filepath.Join(t.TempDir(), "data")
		tracker := NewTracker(nil, filepath.Join(dataDirectory, "directory"))
		tracker.snapshot.Store(newSnapshot(newDirectory(1, false)))
		require.NoError(t, os.WriteFile(dataDirectory, nil, 0o600))
		polls := make(chan struct{})
		defer close(polls)
		go tracker.saveChanges(polls, tracker.saveSnapshot)
		polls <- struct{}{}
		synctest.Wait()

		require.NoError(t, os.Remove(dataDirectory))
		require.NoError(t, os.Mkdir(dataDirectory, 0o700))
		time.Sleep(time.Hour) // The clock is simulated.

		_, err := loadDirectory(tracker.path)
		require.NoError(t, err)
	})
}
