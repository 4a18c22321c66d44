package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestEarlierRecallsDoNotReleaseAPartitionedHolder(t *testing.T) {
	c := startCluster(t, 1)
	leaving := c.nodes[0]
	c.publishBatches(leaving, 1)
	c.recallSite(c.sites[0])
	added := c.startBlockedNode(leaving)
	leaving.stop()
	c.blockConnections(leaving.Name, added)
	c.restartNode(leaving)
	c.startReplacement(leaving, added.Node)

	// A leaving node counts as dead after 30 s of silence.
	deadline := time.Now().Add(45 * time.Second)
	for len(c.GetDirectory().NextStorageNodes) > 0 && time.Now().Before(deadline) {
		time.Sleep(waitInterval)
	}
	targetNodes := c.GetDirectory().NextStorageNodes
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.NotEmpty(t, targetNodes, "the migration finished without the shards of %s", leaving.Name)
	})
}
