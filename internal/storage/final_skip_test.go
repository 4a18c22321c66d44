package storage_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

// Any skip can be committed after the last replacement, so none may be sent during the wait.
// See journal/bugs/storage/concurrent-skip-ends-removal-wait.md.
func TestSkipThatBecomesFinalWaitsForARestartOfTheLeavingNode(t *testing.T) {
	const restartTimeout = 30 * time.Second
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.nodes...)
	leaving := c.nodes[0]
	stopTime := time.Now()
	leaving.stop()
	(&sealedCluster{testCluster: c}).deleteData("", c.nodes[2:]...)
	lostFiles := slices.Clone(c.acknowledged)

	// While both added nodes are down, the readable files stay outdated, so the skip does not seem final.
	addedNodes := []*testNode{c.startNewNode(), c.startNewNode()}
	var addition protocol.StorageChange
	for _, node := range addedNodes {
		node.stop()
		addition.Add = append(addition.Add, node.Node)
	}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, addition)
	for _, node := range c.nodes[1:5] {
		c.publishBatches(node, 1)
	}
	c.StorageNodes = protocol.MergeNodes(c.StorageNodes, addition.Add) // interceptSkips serves only these.
	var hasEarlySkip atomic.Bool
	c.interceptSkips(func(skipCommand) {
		if time.Since(stopTime) < restartTimeout {
			hasEarlySkip.Store(true)
		}
	})
	removal := protocol.StorageChange{Remove: []string{leaving.Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, removal)
	c.requireUnfinishedMigration()

	// The readable files migrate during the wait.
	for _, node := range addedNodes {
		c.restartNode(node)
	}
	epoch := c.GetDirectory().StorageEpoch
	c.waitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, slices.Contains(lostFiles, layout.FileDigest), layout.Epoch < epoch)
		}
	})
	require.False(t, hasEarlySkip.Load(), "a skip was sent within %v of the stop of %s", restartTimeout, leaving.Name)

	c.restartNode(leaving)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
	leaving.stop()
	c.requireAllFiles(c.nodes[2])
}
