package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// Each leader that no storage node reaches transfers its leadership. See journal/leadership-alternates.md.
func TestRepeatedLeadershipTransfersLeaveAMinority(t *testing.T) {
	const transferCount = 20
	runScript(t, 5, func(s script) {
		numbers := []int{1, 2, 3, 4, 5}
		s.proposeAt(1)
		var leaderIndexes []int
		for range transferCount {
			s.runTicks(100, numbers...)
			leaderIndex := slices.IndexFunc(numbers, s.isLeader)
			require.GreaterOrEqual(t, leaderIndex, 0)
			leaderIndexes = append(leaderIndexes, leaderIndex)
			leader := s.hosts[leaderIndex]
			s.runOnHost(leader, func() { require.True(t, leader.node.TransferLeadership()) })
		}
		lastLeaders := slices.Compact(slices.Sorted(slices.Values(leaderIndexes[transferCount/2:])))
		knownissue.ExpectFailure(t, func(t require.TestingT) {
			require.Greater(t, len(lastLeaders), 2, "the leaders had the indexes %v", leaderIndexes)
		})
	})
}
