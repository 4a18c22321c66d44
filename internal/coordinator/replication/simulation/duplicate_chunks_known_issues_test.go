package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// recoverOverLossyLink restarts host 3 without a disk, behind a link of 1 Mbit/s. As after a lost TCP segment,
// the host sees no progress in the first stallTickCount ticks of each chunk. The throughput is unchanged.
func recoverOverLossyLink(t *testing.T, stallTickCount int) (isRecovered bool) {
	const chunkTickCount, progressTickCount = 420, 13
	runScript(t, 3, func(s script) {
		for range 200 {
			s.proposeAt(1)
			s.runTicks(1, 1, 2, 3)
		}
		s.dropPackets()
		s.restartEmpty(3)
		var queue []packet
		elapsedTicks := 0
		for tick := 0; tick < 5*recoveryTickCount && !s.isRecovered(3); tick++ {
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

// See journal/bugs/recovery/duplicate-chunks-over-a-slow-link.md.
func TestCoordinatorRecoversOverASlowLinkThatStallsForASecond(t *testing.T) {
	require.True(t, recoverOverLossyLink(t, 0))
	isRecovered := recoverOverLossyLink(t, 50)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, isRecovered) })
}
