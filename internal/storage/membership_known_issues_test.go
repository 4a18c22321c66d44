package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

func TestReplacingADeadNodeBeforeTheNewOneRunsRewritesNoFile(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.nodes...)
	attempts := c.listAttempts()
	dead := c.nodes[4]
	dead.stop()
	added := c.startNewNode()
	added.stop()
	// A third stopped node keeps the first migration from moving any file.
	c.nodes[3].stop()
	change := protocol.StorageChange{Add: []protocol.Node{added.Node}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	change = protocol.StorageChange{Remove: []string{dead.Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	c.restartNode(c.nodes[3])
	c.changeNodes(change)

	actual := c.listAttempts()
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.ElementsMatch(t, attempts, actual) })
}

// The nodes hold only calibration batches, so no recall can confirm their loss.
func TestSilentMajorityWithoutAnyPoolBatchIsRemoved(t *testing.T) {
	c := startCluster(t, 5)
	for _, node := range c.replaceMajority() {
		change := protocol.StorageChange{Remove: []string{node.Name}}
		coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	}
	time.Sleep(5 * time.Second)
	nextNodes := c.GetDirectory().NextStorageNodes
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, nextNodes) })
}
