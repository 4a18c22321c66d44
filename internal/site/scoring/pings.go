package scoring

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/protocol"
)

// pingGroupSize is the number of idle streams that a site pings in each protocol.PingInterval, in turn. The nodes
// watch each other, so any of them can report that the site should check the rest.
const pingGroupSize = 5

// pingSchedule is safe for concurrent use.
type pingSchedule struct {
	mutex sync.Mutex
	// streams is in random order, so that the sites' pings spread over the nodes.
	streams []*pingedStream
}

// frameStream is implemented by rpc.Stream.
type frameStream interface {
	Send(messages ...any) error
	AllowSilence(quietPeriod time.Duration)
	Close()
}

type pingedStream struct {
	frameStream
	// quietUntil is zero unless the node's last frame granted a quiet period.
	quietUntil time.Time
}

func (p *pingSchedule) addStream(stream frameStream) *pingedStream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := &pingedStream{frameStream: stream}
	p.streams = slices.Insert(p.streams, rand.IntN(len(p.streams)+1), added)
	return added
}

func (p *pingSchedule) removeStream(stream *pingedStream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.streams = slices.DeleteFunc(p.streams, func(other *pingedStream) bool { return other == stream })
}

func (p *pingSchedule) recordFrame(stream *pingedStream, frame *protocol.AssignmentFrame) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stream.quietUntil = time.Time{}
	if frame.QuietPeriod > 0 {
		stream.quietUntil = time.Now().Add(frame.QuietPeriod)
		stream.AllowSilence(frame.QuietPeriod)
	}
	if frame.HasPeerChange {
		for _, other := range p.streams {
			other.endQuietPeriod()
		}
	}
}

func (s *pingedStream) endQuietPeriod() {
	if !s.quietUntil.IsZero() {
		s.quietUntil = time.Time{}
		s.AllowSilence(0)
	}
}

// takePing returns the frame to send now, if any.
func (p *pingSchedule) takePing(stream *pingedStream) (_ protocol.ScoreFrame, isDue bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A tick can follow the removal of the last stream.
	groupCount := max(1, (len(p.streams)+pingGroupSize-1)/pingGroupSize)
	roundCount := int64(min(groupCount, int(protocol.MaxQuietPeriod/protocol.PingInterval)))
	round := time.Now().Round(protocol.PingInterval).UnixNano() / int64(protocol.PingInterval)
	if time.Now().Before(stream.quietUntil) && (round+int64(slices.Index(p.streams, stream)))%roundCount != 0 {
		return protocol.ScoreFrame{}, false
	}
	stream.endQuietPeriod()
	ping := protocol.ScoreFrame{ExpectsAnswer: true}
	if roundCount > 1 {
		// The period ends between the last skipped tick and the stream's next turn.
		ping.QuietPeriod = time.Duration(roundCount)*protocol.PingInterval - protocol.PingInterval/2
	}
	return ping, true
}

// sendPings closes stream when ctx ends or a ping fails.
func (p *pingSchedule) sendPings(ctx context.Context, stream *pingedStream) {
	defer stream.Close()
	for tick.Wait(ctx, protocol.PingInterval) == nil {
		if ping, isDue := p.takePing(stream); isDue && stream.Send(ping) != nil {
			return
		}
	}
}
