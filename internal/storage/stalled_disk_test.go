package storage_test

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Opening a named pipe without a reader blocks, as any write to a stalled disk does.
func TestStalledDiskIsReportedWithoutAShardWrite(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.Storage...)
	stalled := c.Storage[1]
	pipePath := filepath.Join(stalled.DataDirectory, "pipe")
	probePath := filepath.Join(stalled.DataDirectory, "shards", "stall-probe")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	require.NoError(t, os.Rename(pipePath, probePath))
	resumeDisk := sync.OnceFunc(func() {
		require.NoError(t, os.Rename(probePath, pipePath))
		pipe, err := os.OpenFile(pipePath, os.O_RDWR, 0)
		require.NoError(t, err)
		t.Cleanup(func() { _ = pipe.Close() })
	})
	defer resumeDisk()

	// A node that its peers find unwritable is responsible for no fit.
	c.WaitUntil(func(t *assert.CollectT) {
		require.False(t, c.getStatus(t, stalled).IsWritable)
		require.Contains(t, c.getStatus(t, c.Storage[0]).UnwritableNodes, stalled.Name)
	})
	c.requireAllFiles(stalled)
	resumeDisk()
	c.WaitUntil(func(t *assert.CollectT) { require.True(t, c.getStatus(t, stalled).IsWritable) })
}
