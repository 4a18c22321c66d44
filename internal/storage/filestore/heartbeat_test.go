package filestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestOnlyASlowMajorityDelaysSuspicion(t *testing.T) {
	const fast, slow = time.Millisecond, 500 * time.Millisecond
	require.Equal(t, minSuspicionDelay, computeSuspicionDelay([]time.Duration{0, slow, fast, heartbeatTimeout, fast}))
	require.Equal(t, 4*time.Second, computeSuspicionDelay([]time.Duration{0, slow, fast, heartbeatTimeout, slow}))
}

const largeNodeCount = 63

// restingNode is node 0 of a large cluster whose nodes have all answered.
type restingNode struct {
	heartbeatSchedule
	health protocol.StorageHealth
	peers  []*Peer
}

func newRestingNode() *restingNode {
	node := &restingNode{peers: make([]*Peer, largeNodeCount)}
	for index := range node.peers {
		node.peers[index] = new(Peer)
		node.peers[index].health.Store(new(protocol.StorageHealth))
	}
	node.peers[0].disk = new(Disk)
	return node
}

// runRounds returns the number of heartbeats to each other node, and of those that report a change.
func (n *restingNode) runRounds(roundCount int, hasReportedChange bool) (counts map[int]int, reportCount int) {
	counts = map[int]int{}
	for range roundCount {
		n.recordChanges(n.health, n.peers, hasReportedChange)
		for _, index := range n.selectTargets(n.peers, true) {
			if index > 0 {
				counts[index]++
			}
			if n.peers[index].needsChangeReport.Swap(false) && index > 0 {
				reportCount++
			}
		}
	}
	return counts, reportCount
}

func TestARestingNodeWatchesItsSuccessorAndAsksTheOthersInTurn(t *testing.T) {
	node := newRestingNode()
	node.peers[1].isUnreachable.Store(true)
	node.peers[1].isUnwritable.Store(true)
	node.peers[9].silenceStartTime.Store(new(time.Now().Add(-heartbeatInterval)))
	node.health.Disk.FreeBytes = 1
	counts, reportCount := node.runRounds(largeNodeCount, false)
	require.Zero(t, reportCount)
	for index := 1; index < largeNodeCount; index++ {
		expectedCount := 1
		if index <= 2 || index == 9 {
			expectedCount = largeNodeCount
		}
		require.Equal(t, expectedCount, counts[index], "node %d", index)
	}
}

func TestAChangeReachesEveryNodeAndIsNotRepeatedByThem(t *testing.T) {
	for name, testCase := range map[string]struct {
		change              func(*restingNode)
		hasReportedChange   bool
		expectedReportCount int
	}{
		"own health": {func(n *restingNode) { n.health.IsLagging = true }, false, largeNodeCount - 1},
		"report":     {func(*restingNode) {}, true, 0},
		"silent successor": {
			func(n *restingNode) { n.peers[1].heartbeatStartTime.Store(new(time.Now().Add(-heartbeatInterval))) },
			false, largeNodeCount - 2,
		},
	} {
		node := newRestingNode()
		testCase.change(node)
		counts, reportCount := node.runRounds(1, testCase.hasReportedChange)
		require.GreaterOrEqual(t, len(counts), largeNodeCount-2, name)
		require.Equal(t, testCase.expectedReportCount, reportCount, name)
		counts, _ = node.runRounds(maxRoundCount-1, testCase.hasReportedChange)
		require.LessOrEqual(t, len(counts), maxRoundCount, name)
	}
}

func TestAnUnreachableNodeKeepsSendingToAll(t *testing.T) {
	node := newRestingNode()
	node.peers[1].doesNotReachThisNode.Store(true)
	counts, _ := node.runRounds(maxRoundCount, false)
	require.Len(t, counts, largeNodeCount-1)
}
