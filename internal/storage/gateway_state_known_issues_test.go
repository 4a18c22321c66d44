package storage_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// No read waits for the state file. See journal/bugs/readers/gateway-forgets-versions.md.
func TestGatewaySavesAVersionBeforeItServesIt(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	require.Equal(t, http.StatusOK, callGateway(c.openPool(), publishedQueryPath, `{"version": 1}`).Code)

	// The first client is not closed, as after a kill. Without a leader, the second has only the saved version.
	c.StopCoordinator(0)
	savedNumber, err := c.openPool().FindNewestNumber(t.Context())
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.EqualValues(t, 1, savedNumber) })
}
