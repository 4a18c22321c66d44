package storage_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/protocol"
)

// A reader that waited for a timer would take over two seconds. The median ignores a stall of the test's host.
func TestReaderFindsReplacedStorageNodesWithinTwoSeconds(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	require.NoError(t, client.SaveAddresses(t.Context(), c.GetProfileDirectory("reader")))
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.changeNodes(protocol.StorageChange{Remove: []string{c.Storage[0].Name}})
	c.Storage[0].Stop()

	durations := make([]time.Duration, 5)
	for index := range durations {
		// Each copy of the profile knows only the removed node.
		profileDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(profileDirectory, os.DirFS(c.GetProfileDirectory("reader"))))
		start := time.Now()
		pool, err := client.Open(profileDirectory)
		require.NoError(t, err)
		_, err = pool.GetLatest(t.Context())
		durations[index] = time.Since(start)
		pool.Close()
		require.NoError(t, err)
	}
	slices.Sort(durations)
	require.Less(t, durations[len(durations)/2], 2*time.Second, durations)
}
