package storage_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// A reader asks the coordinators for new addresses only after three seconds, even if every connection is refused.
func TestReaderFindsReplacedStorageNodesWithinTwoSeconds(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.nodes[0], 1)
	require.NoError(t, client.SaveAddresses(t.Context(), c.GetProfileDirectory("reader")))
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.changeNodes(protocol.StorageChange{Remove: []string{c.nodes[0].Name}})
	c.nodes[0].stop()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	pool := c.openPool()
	_, err := pool.GetLatest(ctx)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	_, err = pool.GetLatest(t.Context())
	require.NoError(t, err)
}
