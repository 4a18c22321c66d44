package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/test/knownissue"
)

// recoveryTickCount is two minutes.
const recoveryTickCount = 6000

// Host 1 may be the only one to know that the other disks are old, so they wait for an operator.
func TestRestartedMajorityServesWhileOneHostIsDead(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.proposeAt(1)
		s.runTicks(10, 1, 2, 3, 4, 5)
		s.crashHost(s.hosts[0])
		s.dropPackets()
		s.restartHosts(2, 3, 4, 5)
		s.runTicks(recoveryTickCount, 2, 3, 4, 5)
		hasLeader := func() bool { return s.isLeader(2) || s.isLeader(3) || s.isLeader(4) || s.isLeader(5) }
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasLeader()) })

		_ = s.declareLostAt(2, 1) // It is refused if there is a leader.
		s.runTicks(100, 2, 3, 4, 5)
		require.True(t, hasLeader())
	})
}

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
// chunkTickCount ticks, and other messages at no cost.
func recoverOverSlowLink(t *testing.T, chunkTickCount int) (isRecovered bool) {
	const progressTickCount = 13 // The transport reports an incomplete message every 250 ms.
	runScript(t, 3, func(s script) {
		for range 200 {
			s.proposeAt(1)
			s.runTicks(1, 1, 2, 3)
		}
		s.dropPackets()
		s.restartEmpty(3)
		var queue []packet
		elapsedTicks := 0
		for tick := 0; tick < recoveryTickCount && !s.isRecovered(3); tick++ {
			s.runTicks(1, 3)
			s.deliverFrom(3, 1, 2)
			s.runTicks(1, 1, 2)
			queue = append(queue, s.takePackets([]int{1, 2}, []int{3})...)
			elapsedTicks++
			for len(queue) > 0 && elapsedTicks*s.chunkSize >= countCopiedBytes(queue[0].message)*chunkTickCount {
				s.deliverPackets(queue[:1])
				queue, elapsedTicks = queue[1:], 0
			}
			if len(queue) > 0 && elapsedTicks > 0 && elapsedTicks%progressTickCount == 0 {
				s.hosts[2].node.ReportProgress(queue[0].message.From.Name)
			}
		}
		isRecovered = s.isRecovered(3)
	})
	return isRecovered
}

// A chunk of 1 MiB takes 21 ticks at 20 Mbit/s, and 210 at 2 Mbit/s.
func TestCoordinatorRecoversOverASlowLink(t *testing.T) {
	require.True(t, recoverOverSlowLink(t, 21))
	require.True(t, recoverOverSlowLink(t, 210))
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
