package filestore

import (
	"cmp"
	"context"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// roundTripPeriod is the time after which a changed route begins to count.
const roundTripPeriod = 30 * time.Second

// minRoundTrip is the shortest call to a peer in this and the previous roundTripPeriod.
type minRoundTrip struct {
	mutex             sync.Mutex
	periodStart       time.Time
	current, previous time.Duration
}

func (m *minRoundTrip) addSample(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.periodStart) > roundTripPeriod {
		m.periodStart, m.previous, m.current = time.Now(), cmp.Or(m.current, duration), duration
	}
	m.current = min(m.current, duration)
}

// GetMinRoundTrip returns the duration of the shortest recent heartbeat, or zero.
func (p *Peer) GetMinRoundTrip() time.Duration {
	p.minRoundTrip.mutex.Lock()
	defer p.minRoundTrip.mutex.Unlock()
	return min(p.minRoundTrip.current, p.minRoundTrip.previous)
}

// MeasureQueueDelay times a call to the peer, and returns its excess over the shortest recent one. That is the
// wait for both nodes' links and processors. A failed call counts until its failure.
func (p *Peer) MeasureQueueDelay(ctx context.Context) time.Duration {
	startTime := time.Now()
	address, err := p.GetAddress()
	if err == nil {
		_, err = rpc.Call(ctx, p.client, address, protocol.GetStorageHealth, protocol.Heartbeat{})
	}
	duration := time.Since(startTime)
	if err == nil {
		p.minRoundTrip.addSample(duration)
	}
	return duration - p.GetMinRoundTrip()
}
