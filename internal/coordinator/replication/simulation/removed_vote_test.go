package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Only host 1 has applied the removal of 2. Host 3 votes for 2 and forgets it, and does not poll a
// former member. Host 4 must not complete the quorum of 2 after it has answered that poll.
func TestRemovedMemberCannotWinWithAForgottenVote(t *testing.T) {
	runScript(t, 5, func(s script) {
		leader := s.hosts[0]
		s.runOnHost(leader, func() { leader.node.RemoveMember(makeMember(2).Name, "", func(error) {}) })
		s.deliverRoundTrip(1, 2, 3, 4, 5)
		require.Len(t, leader.node.GetStatus().Members, 4)
		s.runTicks(100, 1) // The leader steps down.
		s.dropPackets()
		s.winPreVote(2, 3, 4)
		s.deliverRoundTrip(2, 3)
		delayedRequest := s.takePackets([]int{2}, []int{4})
		s.dropPackets()
		s.restartEmpty(3)
		s.deliverAmong(1, 3, 4, 5)
		require.True(t, s.isRecovered(3))
		s.deliverPackets(delayedRequest)
		s.deliverFrom(4, 2)
		require.Empty(t, s.takePackets([]int{2}, []int{1, 3, 4, 5}), "a new leader sends entries at once")
	})
}
