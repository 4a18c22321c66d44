package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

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
		stepCount := s.history.getStepCount()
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
			isCommitted = s.history.getStepCount() > stepCount
		}
	})
	return isCommitted
}

// A chunk of 1 MiB takes 21 ticks at 20 Mbit/s, and 420 at 1 Mbit/s.
// See journal/bugs/recovery/lagging-follower-over-a-slow-link.md.
func TestLaggingFollowerCompletesAQuorumOverASlowLink(t *testing.T) {
	require.True(t, commitWithLaggingFollower(t, 10, 21))
	isCommitted := commitWithLaggingFollower(t, 10, 420)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, isCommitted) })
}
