package scoring

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// fakeNode answers each ping at once, and grants its quiet period.
type fakeNode struct {
	schedule      *pingSchedule
	stream        *pingedStream
	pingCount     atomic.Int32
	hasPeerChange atomic.Bool
	isSilent      atomic.Bool
	// silenceStart is when the stream's usual timeout starts.
	silenceStart atomic.Pointer[time.Time]
}

func (n *fakeNode) Send(messages ...any) error {
	n.pingCount.Add(1)
	if !n.isSilent.Load() {
		n.schedule.recordFrame(n.stream, &protocol.AssignmentFrame{
			QuietPeriod: messages[0].(protocol.ScoreFrame).QuietPeriod, HasPeerChange: n.hasPeerChange.Load(),
		})
	}
	return nil
}

func (n *fakeNode) AllowSilence(quietPeriod time.Duration) {
	n.silenceStart.Store(new(time.Now().Add(quietPeriod)))
}

func (n *fakeNode) Close() {}

// startFakeNodes returns once every stream has had its first turn.
func startFakeNodes(ctx context.Context, nodeCount int) (nodes []*fakeNode) {
	schedule := new(pingSchedule)
	for range nodeCount {
		node := &fakeNode{schedule: schedule}
		node.stream = schedule.addStream(node)
		nodes = append(nodes, node)
		go schedule.sendPings(ctx, node.stream)
	}
	time.Sleep(time.Minute + protocol.PingInterval/4)
	return nodes
}

func takePingCount(nodes []*fakeNode) (count int) {
	for _, node := range nodes {
		count += int(node.pingCount.Swap(0))
	}
	return count
}

func TestIdlePingsDoNotGrowWithTheNodes(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 6, 63} {
		synctest.Test(t, func(t *testing.T) {
			nodes := startFakeNodes(t.Context(), nodeCount)
			takePingCount(nodes)
			for range 30 {
				time.Sleep(protocol.PingInterval)
				count := takePingCount(nodes)
				require.LessOrEqual(t, count, pingGroupSize)
				require.GreaterOrEqual(t, count, 3, "some node must see that the site is online")
			}
		})
	}
}

func TestPeerChangeStartsTheTimeoutOfASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startFakeNodes(t.Context(), 63)
		failed := nodes[0]
		for takePingCount(nodes[:1]); takePingCount(nodes[:1]) == 0; {
			time.Sleep(protocol.PingInterval)
		}
		failed.isSilent.Store(true)
		require.Greater(t, time.Until(*failed.silenceStart.Load()), 10*protocol.PingInterval)
		for _, node := range nodes {
			node.hasPeerChange.Store(true)
		}
		time.Sleep(protocol.PingInterval)
		timeoutStart := *failed.silenceStart.Load()
		require.False(t, timeoutStart.After(time.Now()))
		time.Sleep(2 * protocol.PingInterval)
		require.GreaterOrEqual(t, takePingCount(nodes[:1]), 2)
		require.Equal(t, timeoutStart, *failed.silenceStart.Load(), "further reports postpone nothing")
	})
}

func TestPingOfTheLastStreamMayFollowItsRemoval(t *testing.T) {
	var schedule pingSchedule
	stream := schedule.addStream(idleStream{})
	schedule.recordFrame(stream, &protocol.AssignmentFrame{QuietPeriod: time.Hour})
	schedule.removeStream(stream)
	require.NotPanics(t, func() { schedule.takePing(stream) })
}

type idleStream struct{ frameStream }

func (idleStream) AllowSilence(time.Duration) {}
