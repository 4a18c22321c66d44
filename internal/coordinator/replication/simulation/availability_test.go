package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/test/slowtest"
)

// recoveryTickCount is two minutes.
const recoveryTickCount = 6000

func countCopiedBytes(message *core.Message) (byteCount int) {
	if chunk := message.CopyChunk; chunk != nil {
		for _, entry := range chunk.Entries {
			byteCount += len(entry)
		}
		if chunk.State != nil {
			for _, pair := range chunk.State.Pairs {
				byteCount += len(pair.Key) + len(pair.Value)
			}
		}
	}
	return byteCount
}

// recoverOverSlowLink restarts host 3 without a disk, behind a link that carries one full chunk in
// chunkTickCount ticks, and other messages at no cost. As after a lost TCP segment, the host sees no progress in the
// first stallTickCount ticks of each chunk.
func recoverOverSlowLink(t *testing.T, chunkTickCount, stallTickCount int) (isRecovered bool) {
	const progressTickCount = 13 // The transport reports an incomplete message every 250 ms.
	runScript(t, 3, func(s script) {
		for range 200 {
			s.proposeAt(1)
			s.runTicks(1, 1, 2, 3)
		}
		s.dropPackets()
		s.restartEmpty(3)
		maxTickCount := max(recoveryTickCount, 5*recoveryTickCount*(chunkTickCount/420))
		var queue []packet
		elapsedTicks := 0
		for tick := 0; tick < maxTickCount && !s.isRecovered(3); tick++ {
			s.runTicks(1, 3)
			s.deliverFrom(3, 1, 2)
			s.runTicks(1, 1, 2)
			queue = append(queue, s.takePackets([]int{1, 2}, []int{3})...)
			elapsedTicks++
			for len(queue) > 0 && elapsedTicks*s.chunkSize >= countCopiedBytes(queue[0].message)*chunkTickCount {
				s.deliverPackets(queue[:1])
				queue, elapsedTicks = queue[1:], 0
			}
			if len(queue) > 0 && elapsedTicks > stallTickCount && elapsedTicks%progressTickCount == 0 {
				s.hosts[2].node.ReportProgress(queue[0].message.From.Name)
			}
		}
		isRecovered = s.isRecovered(3)
	})
	return isRecovered
}

// A chunk of 1 MiB takes 21 ticks at 20 Mbit/s, and 210 at 2 Mbit/s.
func TestCoordinatorRecoversOverASlowLink(t *testing.T) {
	require.True(t, recoverOverSlowLink(t, 21, 0))
	require.True(t, recoverOverSlowLink(t, 210, 0))
}

func TestCoordinatorRecoversOverASlowLinkThatStallsForASecond(t *testing.T) {
	require.True(t, recoverOverSlowLink(t, 420, 0))
	require.True(t, recoverOverSlowLink(t, 420, 50))
}

// Host 1 keeps sending heartbeats, which hold off an election until its quorum check fails.
func TestLeaderThatCannotReceiveIsReplaced(t *testing.T) {
	const maxTickCount = 100 // Two seconds.
	// The quorum check runs every 30 ticks, and the fault begins at each offset from it.
	for offset := range 30 {
		runScript(t, 5, func(s script) {
			s.proposeAt(1)
			s.runTicks(10+offset, 1, 2, 3, 4, 5)
			for tickCount := 0; !slices.ContainsFunc([]int{2, 3, 4, 5}, s.isLeader); tickCount++ {
				require.Less(t, tickCount, maxTickCount)
				s.runTicks(1, 1)
				s.deliverFrom(1, 2, 3, 4, 5)
				s.runTicks(1, 2, 3, 4, 5)
				s.takePackets([]int{2, 3, 4, 5}, []int{1})
			}
			require.False(t, s.isLeader(1))
		})
	}
}

// commitWithLaggingFollower partitions host 3 during commandCount commands, and then crashes host 2. Host 3
// returns behind a link that carries one full chunk of entries in chunkTickCount ticks.
func commitWithLaggingFollower(t *testing.T, commandCount, chunkTickCount int) (isCommitted bool) {
	const progressTickCount = 13 // The transport reports an incomplete message every 250 ms.
	countEntryBytes := func(sent packet) int {
		byteCount := countCopiedBytes(sent.message)
		for _, entry := range sent.message.Raft.GetEntries() {
			byteCount += len(entry.GetData())
		}
		return byteCount
	}
	runScript(t, 3, func(s script) {
		s.retainedEntryCount = 1000
		s.restartHosts(1, 2, 3)
		s.runTicks(100, 1, 2, 3)
		require.True(t, s.isLeader(1))
		for range commandCount {
			s.proposeAt(1)
			s.runTicks(1, 1, 2)
		}
		s.crashHost(s.hosts[1])
		s.dropPackets()
		stepCount := s.history.maxStepCount
		var queue []packet
		elapsedTicks := 0
		for tick := 0; tick < recoveryTickCount && !isCommitted; tick++ {
			s.runTicks(1, 3)
			s.deliverFrom(3, 1)
			s.runTicks(1, 1)
			queue = append(queue, s.takePackets([]int{1}, []int{3})...)
			elapsedTicks++
			for len(queue) > 0 && elapsedTicks*s.chunkSize >= countEntryBytes(queue[0])*chunkTickCount {
				s.deliverPackets(queue[:1])
				queue, elapsedTicks = queue[1:], 0
			}
			if len(queue) > 0 && elapsedTicks > 0 && elapsedTicks%progressTickCount == 0 {
				s.hosts[2].node.ReportProgress(queue[0].message.From.Name)
			}
			for _, number := range []int{1, 3} {
				if s.isLeader(number) && s.hasEveryCommand(3) {
					s.proposeAt(number)
				}
			}
			isCommitted = s.history.maxStepCount > stepCount
		}
	})
	return isCommitted
}

// A chunk of 1 MiB takes 21 ticks at 20 Mbit/s, and 420 at 1 Mbit/s.
func TestLaggingFollowerCompletesAQuorumOverASlowLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	require.True(t, commitWithLaggingFollower(t, 10, 21))
	require.True(t, commitWithLaggingFollower(t, 10, 420))
}

// Each leader that no storage node reaches transfers its leadership. See journal/bugs/operations/leadership-alternates.md.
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
