package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each leader that no storage node reaches transfers its leadership. See journal/bugs/recovery/leadership-alternates.md.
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
		require.Greater(t, len(lastLeaders), 2, "the leaders had the indexes %v", leaderIndexes)
	})
}

func TestLeadershipGoesToAPreferredVoter(t *testing.T) {
	runScript(t, 5, func(s script) {
		numbers := []int{1, 2, 3, 4, 5}
		s.proposeAt(1)
		s.runTicks(100, numbers...)
		leader := s.hosts[0]
		for _, index := range []int{3, 1, 3, 4, 2, 0} {
			s.runOnHost(leader, func() { require.True(t, leader.node.TransferLeadership(s.hosts[index].self.Name)) })
			s.runTicks(100, numbers...)
			require.True(t, s.isLeader(numbers[index]))
			leader = s.hosts[index]
		}
		s.runOnHost(leader, func() { require.True(t, leader.node.TransferLeadership("removed")) })
		s.runTicks(100, numbers...)
		require.True(t, slices.ContainsFunc(numbers[1:], s.isLeader))
	})
}
