package filestore

import (
	"context"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	// A round covers about heartbeatGroupSize writable nodes, so that a larger cluster costs a node no
	// more. Each one is covered within maxRoundCount rounds, and an unwritable one in every round.
	heartbeatGroupSize = 5
	maxRoundCount      = 5
	minSuspicionDelay  = time.Second
	// heartbeatTimeout ends the call itself, which outlasts a suspicion to measure the latency.
	heartbeatTimeout = 8 * time.Second
	// suspicionFactor multiplies the median node's peak latency.
	suspicionFactor = 8
	// latencyDecayDivisor gives a peak latency a half-life of about 20 heartbeats.
	latencyDecayDivisor = 32
	// peerChangePeriod lets every site hear of a change, even if some of its pings go to failed nodes.
	peerChangePeriod = 5 * protocol.PingInterval
)

func (s *peerSet) monitorPeers(ctx context.Context) {
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	for round := 0; tick.Wait(ctx, heartbeatInterval) == nil; round++ {
		directory := s.members.GetSnapshot()
		nodes := protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes)
		latencies := make([]time.Duration, len(nodes))
		for index, node := range nodes {
			latencies[index] = time.Duration(s.getPeer(node.Name).peakLatency.Load())
		}
		roundCount := min(max(1, len(nodes)/heartbeatGroupSize), maxRoundCount)
		for index, node := range nodes {
			target := s.getPeer(node.Name)
			isDue := (round+index)%roundCount == 0 || target.isUnwritable.Load() || target.health.Load() == nil
			if isDue && !target.hasPendingHeartbeat.Swap(true) {
				heartbeats.Go(func() { s.sendHeartbeat(ctx, target, node.Address, computeSuspicionDelay(latencies)) })
			}
		}
	}
}

// computeSuspicionDelay grows when most nodes are slow, which means congestion and not failure.
// Suspecting them would shrink the data shard count, and so send more bytes. A minority of
// paused nodes cannot raise it. See journal/storage-congestion.md.
func computeSuspicionDelay(peakLatencies []time.Duration) time.Duration {
	median := slices.Sorted(slices.Values(peakLatencies))[len(peakLatencies)/2]
	return max(minSuspicionDelay, suspicionFactor*median)
}

func (s *peerSet) sendHeartbeat(ctx context.Context, target *Peer, address string, suspicionDelay time.Duration) {
	defer target.hasPendingHeartbeat.Store(false)
	if target.disk != nil {
		s.recordHealth(target, s.disk.getHealth(target.name))
		return
	}
	start := time.Now()
	response := make(chan protocol.StorageHealth)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, min(2*suspicionDelay, heartbeatTimeout))
		defer cancel()
		// A failed call leaves the name empty.
		health, _ := rpc.Call(ctx, target.client, address, protocol.GetStorageHealth, protocol.Empty{})
		response <- health
	}()
	for {
		shardCount := target.acknowledgedShardCount.Load()
		select {
		case health := <-response:
			peak := target.peakLatency.Load()
			target.peakLatency.Store(max(int64(time.Since(start)), peak-peak/latencyDecayDivisor))
			if health.Name == target.name {
				target.minRoundTrip.addSample(time.Since(start))
			}
			s.recordHealth(target, health)
			return
		case <-time.After(suspicionDelay):
			// A node that acknowledges shards is alive, whatever delays this heartbeat.
			if target.acknowledgedShardCount.Load() == shardCount {
				s.recordHealth(target, protocol.StorageHealth{})
			}
		}
	}
}

// HasPeerChange reports that a node has become reachable or unreachable within peerChangePeriod.
func (s *Store) HasPeerChange() bool {
	changeTime := s.peers.changeTime.Load()
	return changeTime != nil && time.Since(*changeTime) < peerChangePeriod
}

func (s *peerSet) recordHealth(target *Peer, health protocol.StorageHealth) {
	if isUnreachable := health.Name != target.name; target.isUnreachable.Swap(isUnreachable) != isUnreachable {
		s.changeTime.Store(new(time.Now()))
	}
	target.isUnwritable.Store(health.Name != target.name || (!health.IsWritable && !health.HasReserve))
	target.health.Store(&health) // Last, so that a health that is not nil implies measured flags.
	if target.isUnwritable.Load() {
		s.heartbeatFailed.Broadcast()
	}
}
