package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/protocol"
)

func TestReaderFindsReplacedStorageNodes(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.nodes[0], 1)
	require.NoError(t, client.SaveAddresses(t.Context(), c.GetProfileDirectory("reader")))
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.changeNodes(protocol.StorageChange{Remove: []string{c.nodes[0].Name}})
	c.nodes[0].stop()

	_, err := c.openPool().GetLatest(t.Context())
	require.NoError(t, err)
}
