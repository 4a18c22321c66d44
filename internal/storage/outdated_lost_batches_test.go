package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBatchIsNotReportedAsLostOnceItsSilentHolderIsReachable(t *testing.T) {
	c := startCluster(t, 1)
	leaving := c.nodes[0]
	c.publishBatches(leaving, 1)
	added := c.startNewNode()
	added.stop()
	c.startReplacement(leaving, added.Node)
	c.waitUntil(func(t *assert.CollectT) { require.Contains(t, c.getStatus(t, leaving).UnwritableNodes, added.Name) })
	leaving.stop()
	c.restartNode(added)
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, c.getStatus(t, added).LostBatches, 1) })

	// Without a leader, the added node does not check its lost files again.
	c.StopCoordinator(0)
	c.restartNode(leaving)
	c.waitUntil(func(t *assert.CollectT) { require.Contains(t, c.getStatus(t, added).ReachableNodes, leaving.Name) })
	require.Empty(t, c.getStatus(t, added).LostBatches)
}
