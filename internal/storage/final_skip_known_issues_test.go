package storage_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/concurrent-skip-ends-removal-wait.md.
func TestSkipThatBecomesFinalWaitsForARestartOfTheLeavingNode(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.nodes...)
	leaving := c.nodes[0]
	leaving.stop()
	(&sealedCluster{testCluster: c}).deleteData("", c.nodes[2:]...)
	lostFiles := slices.Clone(c.acknowledged)

	// While both added nodes are down, the readable files stay outdated, so the skip is not the final command.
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
	var delayed atomic.Pointer[skipCommand]
	backendAddress := c.interceptSkips(func(command skipCommand) {
		if len(command.attempts) == len(lostFiles) {
			delayed.CompareAndSwap(nil, &command)
		}
	})
	removal := protocol.StorageChange{Remove: []string{leaving.Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, removal)
	c.waitUntil(func(t *assert.CollectT) { require.NotNil(t, delayed.Load()) })

	for _, node := range addedNodes {
		c.restartNode(node)
	}
	epoch := c.GetDirectory().StorageEpoch
	c.waitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, slices.Contains(lostFiles, layout.FileDigest), layout.Epoch < epoch)
		}
	})
	command := delayed.Load()
	// A refusal of the skip would be correct.
	_, _ = rpc.Call(t.Context(), c.OpenClient(command.sender), backendAddress, protocol.SkipLostFiles, command.attempts)
	directory := c.GetDirectory()
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, directory.HasStorageNode(leaving.Name), "%s left without a wait for its restart", leaving.Name)
	})
}
