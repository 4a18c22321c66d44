package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestRecallOfAWholeSiteDoesNotReleaseAPartitionedHolder(t *testing.T) {
	c := startCluster(t, 1)
	leaving := c.nodes[0]
	release := c.publishBatches(leaving, 1)
	c.recallSite(c.sites[0])
	added := c.startBlockedNode(leaving)
	leaving.stop()
	c.blockConnections(leaving.Name, added)
	c.restartNode(leaving)
	c.startReplacement(leaving, added.Node)
	c.waitForRepeatedRecallAdvice(added, release)

	// This recall names no release, and covers the batch on leaving a second time.
	recall := protocol.RecallRequest{RequestID: "unrelated", Site: release.Site, Reason: "unrelated"}
	coordinatortest.Call(t, c.OperatorClient, protocol.Recall, recall)

	// A leaving node counts as dead after 30 s of silence.
	deadline := time.Now().Add(2 * time.Minute)
	for len(c.GetDirectory().NextStorageNodes) > 0 && time.Now().Before(deadline) {
		time.Sleep(waitInterval)
	}
	targetNodes := c.GetDirectory().NextStorageNodes
	require.NotEmpty(t, targetNodes, "the migration finished without the shards of %s", leaving.Name)
}
