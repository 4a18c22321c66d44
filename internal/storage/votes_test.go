package storage_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/fitter/worker"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

func (c *testCluster) getVoteDirectory(node *testNode) string {
	return filepath.Join(
		c.GetProfileDirectory(node.Name),
		profilestore.DataDirectory,
		"fitter",
		"table-"+testSchema.Name,
	)
}

func (c *testCluster) listVotes(node *testNode) []digest.Digest {
	return worker.VoteDirectory(c.getVoteDirectory(node)).ListKeys()
}

func (c *testCluster) waitForVotes(nodes []*testNode, expectedCount int) {
	c.WaitUntil(func(t *assert.CollectT) {
		for _, node := range nodes {
			require.Len(t, c.listVotes(node), expectedCount, node.Name)
		}
	})
}

func TestVoteHoldersFollowTheModelAndRestoreEachOther(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], minPublisherCount+1)
	c.waitForModel(minPublisherCount + 1)
	holders := slices.DeleteFunc(slices.Clone(c.Storage), func(node *testNode) bool {
		return !node.Server.IsVoteHolder(testSchema.Name)
	})
	require.Len(t, holders, 2)
	c.waitForVotes(holders, minPublisherCount+1)

	// No fit is due, so only a copy can restore the votes.
	for _, node := range holders {
		node.Stop()
		require.NoError(t, os.RemoveAll(c.getVoteDirectory(node)))
		node.Restart()
		c.waitForVotes(holders, minPublisherCount+1)
	}

	recall := protocol.RecallRequest{RequestID: "recall", Site: c.Sites[0].Name, Reason: "test"}
	coordinatortest.Call(t, c.OperatorClient, protocol.Recall, recall)
	c.waitForModel(minPublisherCount)
	// The node that has fitted removes the recalled vote, and the other one follows it.
	c.WaitUntil(func(t *assert.CollectT) {
		require.Equal(t, c.listVotes(holders[0]), c.listVotes(holders[1]))
	})
}

func TestMoreRowsOfAGeneratorEnterTheModel(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], minPublisherCount)
	c.waitForModel(minPublisherCount)
	for range 3 {
		c.publishBatches(c.Storage[0], 2)
	}
	c.waitForModel(minPublisherCount + 2*3)
}
