package storage_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
)

func TestGatewaySavesAVersionThatItHasServed(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	pool, err := client.Open(c.GetProfileDirectory("reader"), client.WithStateSynchronization())
	require.NoError(t, err)
	defer pool.Close()
	require.Equal(t, http.StatusOK, callGateway(pool, publishedQueryPath, `{"version": 1}`).Code)
	statePath := filepath.Join(c.GetProfileDirectory("reader"), filepath.Base(pool.GetPoolID())+".state.json")
	require.Eventually(t, func() bool {
		document, _ := os.ReadFile(statePath)
		return strings.Contains(string(document), pool.GetPoolID()+`\n1\n`)
	}, time.Minute, 10*time.Millisecond)

	// The first client is not closed, as after a kill. Without a leader, the second has only the saved version.
	c.StopCoordinator(0)
	savedNumber, err := c.openPool().FindNewestNumber(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, savedNumber)
}
