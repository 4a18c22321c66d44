package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestFullNodeListsABatchThatIsLostDuringAMigration(t *testing.T) {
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

	added.diskCapacity = 8 << 20
	c.restartNode(added)
	c.waitUntil(func(t *assert.CollectT) { require.False(t, c.getStatus(t, added).IsLagging) })
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			require.Len(t, c.getStatus(t, added).LostBatches, 1)
		}, 10*time.Second, waitInterval)
	})
}
