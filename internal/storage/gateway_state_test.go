package storage_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/client"
)

func TestGatewaySavesAVersionThatItHasServed(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.nodes[0], 1)
	require.Equal(t, http.StatusOK, callGateway(c.openPool(), publishedQueryPath, `{"version": 1}`).Code)

	// The first client is not closed, as after a kill. Without a leader, the second has only the saved version.
	c.StopCoordinator(0)
	savedNumber, err := c.openPool().FindNewestNumber(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, savedNumber)
}

func (c *testCluster) getReaderStatePath() string {
	return filepath.Join(
		c.GetProfileDirectory("reader"),
		filepath.Base(c.reader.Identity.PoolVerifier.Name())+".state.json",
	)
}

func TestOpenClientRefusesAForkOfAStoredVersionOfAnySize(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.nodes[0], 3)
	pool := c.openPool()
	for storedNumber := 1; storedNumber <= 3; storedNumber++ {
		rootHash := tlog.RecordHash([]byte("fork")).String()
		checkpoint := fmt.Sprintf("%s\n%d\n%s\n", pool.GetPoolID(), storedNumber, rootHash)
		state, err := json.Marshal(map[string]any{"format_version": 1, "checkpoint": checkpoint})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(c.getReaderStatePath(), state, 0o600))

		_, err = pool.OpenVersion(t.Context(), 2)
		require.ErrorIs(t, err, client.ErrVerification)
		pool.SaveState()
		state, err = os.ReadFile(c.getReaderStatePath())
		require.NoError(t, err)
		require.Contains(t, string(state), rootHash)
	}
}

func TestConcurrentClientsOfOneProfileSaveTheNewestVersion(t *testing.T) {
	c := startCluster(t, 1)
	const batchCount = 2
	var readers sync.WaitGroup
	for range 4 {
		pool := c.openPool()
		for number := range int64(batchCount + 1) {
			readers.Go(func() {
				_, err := pool.WaitForVersion(t.Context(), number)
				assert.NoError(t, err)
			})
		}
	}
	c.publishBatches(c.nodes[0], batchCount)
	readers.Wait()
	state, err := os.ReadFile(c.getReaderStatePath())
	require.NoError(t, err)
	expected, err := c.openPool().OpenVersion(t.Context(), batchCount)
	require.NoError(t, err)
	require.Contains(t, string(state), expected.RootHash)
}

func TestClientRequestsAProofOnlyForAnotherClientsVersion(t *testing.T) {
	c := startCluster(t, 1)
	var proofCount atomic.Int64
	pool := c.openPoolThroughNode(func(path string, body []byte) []byte {
		if strings.Contains(path, "get-checkpoint") {
			proofCount.Add(1)
		}
		return body
	})
	for index, reader := range []*client.Client{pool, pool, c.openPool(), pool} {
		c.publishUpload(c.nodes[0], c.newUpload(c.sites[index%len(c.sites)]))
		_, err := reader.GetLatest(t.Context())
		require.NoError(t, err)
		require.Equal(t, index >= 2, proofCount.Swap(0) > 0)
	}
}
