package storage_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestHalfOfTheNodesAcknowledgeNoWrite(t *testing.T) {
	c := startCluster(t, 4)
	c.nodes[2].stop()
	c.nodes[3].stop()
	_, err := c.sendUploadOnce(c.nodes[0], c.newUpload(c.sites[0]))
	requireCode(t, protocol.CodeUnavailable, err)
	c.waitUntil(func(t *assert.CollectT) {
		problem, err := rpc.Call(
			c.t.Context(), c.sites[0].Client, c.nodes[0].Address, protocol.GetWriteProblem, protocol.Empty{})
		require.NoError(t, err)
		require.Contains(t, problem, "2 of 4 storage nodes are writable, and a batch needs 3")
	})
	_, err = c.sendUploadOnce(c.nodes[0], c.newUpload(c.sites[0]))
	requireCode(t, protocol.CodeUnavailable, err)

	c.restartNode(c.nodes[2])
	c.publishBatches(c.nodes[0], 1)
}

func TestAddingANodeBeforeItRunsRewritesNoFile(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.nodes[0], 3)
	c.waitForFullRedundancy(c.nodes...)
	attempts := c.listAttempts()
	added := c.startNewNode()
	added.stop()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}})
	c.restartNode(added)
	c.waitForFullRedundancy(c.nodes...)
	require.ElementsMatch(t, attempts, c.listAttempts())

	for _, node := range c.nodes[1:5] {
		node.stop()
	}
	c.requireAllFiles(added)
}

// replaceMajority stops four of five nodes, and adds four.
func (c *testCluster) replaceMajority() (lost []*testNode) {
	c.waitForFullRedundancy(c.nodes...)
	lost = c.nodes[1:5]
	var change protocol.StorageChange
	for _, node := range lost {
		node.stop()
	}
	for range lost {
		change.Add = append(change.Add, c.startNewNode().Node)
	}
	coordinatortest.Call(c.t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	return lost
}

func (c *testCluster) recallSite(site *coordinatortest.Site) {
	recall := protocol.RecallRequest{RequestID: site.Name, Site: site.Name, Reason: "lost"}
	coordinatortest.Call(c.t, c.OperatorClient, protocol.Recall, recall)
}

func TestSilentMajorityIsRemovedOnceAllItsBatchesAreRecalled(t *testing.T) {
	c := startCluster(t, 5)
	release := c.publishBatches(c.nodes[0], 2)
	for _, node := range c.replaceMajority() {
		change := protocol.StorageChange{Remove: []string{node.Name}}
		coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	}
	remaining := append([]*testNode{c.nodes[0]}, c.nodes[5:]...)
	c.recallSite(c.sites[0])
	c.waitUntil(func(t *assert.CollectT) {
		var lostBatches []string
		for _, node := range remaining {
			lostBatches = append(lostBatches, c.getStatus(t, node).LostBatches...)
		}
		require.Contains(t, strings.Join(lostBatches, "\n"), "--release-id "+release.ReleaseID)
	})
	// The nodes may only be cut off, so no file is given up yet.
	time.Sleep(2 * time.Second)
	for _, layout := range c.listLayouts() {
		require.Less(t, layout.Epoch, c.GetDirectory().StorageEpoch)
	}

	c.recallSite(c.sites[1])
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
	c.waitForFullRedundancy(remaining...)
}

func TestLostFileBlocksNoRemovalAfterMostOfItsNodesHaveLeft(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.nodes[0], 1)
	c.recallSite(c.sites[0])
	lost := c.replaceMajority()
	for _, node := range lost {
		require.NoError(t, os.RemoveAll(node.dataDirectory))
		c.restartNode(node)
	}
	c.changeNodes(protocol.StorageChange{Remove: []string{lost[0].Name, lost[1].Name, lost[2].Name}})
	c.changeNodes(protocol.StorageChange{Remove: []string{lost[3].Name}})
}

func TestRemovalNeverMakesEveryRemainingNodeNecessary(t *testing.T) {
	c := startCluster(t, 5)
	change := protocol.StorageChange{Remove: []string{c.nodes[3].Name, c.nodes[4].Name}}
	c.waitForFullRedundancy(c.nodes...)
	_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.ChangeStorageNodes, change)
	requireCode(t, protocol.CodeConflict, err)
	require.ErrorContains(t, err, "one node at a time")

	c.nodes[2].stop()
	for _, name := range change.Remove {
		c.changeNodes(protocol.StorageChange{Remove: []string{name}})
		c.publishBatches(c.nodes[0], 1)
	}
}
