package filestore

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	minSuspicionDelay = time.Second
	// heartbeatTimeout ends the call itself, which outlasts a suspicion to measure the latency.
	heartbeatTimeout = 8 * time.Second
	// suspicionFactor multiplies the median node's peak latency.
	suspicionFactor = 8
	// latencyHalfLife is that of a peak latency.
	latencyHalfLife = 4 * time.Second
	// peerChangePeriod lets every site hear of a change, even if some of its pings go to failed nodes.
	peerChangePeriod = 5 * protocol.PingInterval
)

func (s *peerSet) monitorPeers(ctx context.Context, describeHealth func() protocol.StorageHealth) {
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	var schedule heartbeatSchedule
	for tick.Wait(ctx, heartbeatInterval) == nil {
		directory := s.members.GetSnapshot()
		nodes := protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes)
		peers, latencies := make([]*Peer, len(nodes)), make([]time.Duration, len(nodes))
		for index, node := range nodes {
			peers[index] = s.getPeer(node.Name)
			latencies[index] = peers[index].getPeakLatency()
		}
		// Nodes of 0.6.0 report no changes, and a migration acts on the lists in each node's health.
		canRest := len(nodes) >= 2*heartbeatGroupSize && len(directory.NextStorageNodes) == 0 &&
			directory.HasClusterVersion(protocol.ClusterVersion5)
		if canRest {
			schedule.recordChanges(describeHealth(), peers, s.hasReportedChange.Swap(false))
		}
		for _, index := range schedule.selectTargets(peers, canRest) {
			target := peers[index]
			target.heartbeatStartTime.Store(new(time.Now()))
			request := protocol.Heartbeat{HasChange: target.needsChangeReport.Swap(false)}
			heartbeats.Go(func() {
				s.sendHeartbeat(ctx, target, nodes[index].Address, request, computeSuspicionDelay(latencies))
			})
		}
	}
}

// RecordHeartbeat records a heartbeat from the named node.
func (s *Store) RecordHeartbeat(name string, heartbeat protocol.Heartbeat) {
	s.peers.getPeer(name).incomingHeartbeatTime.Store(new(time.Now()))
	if heartbeat.HasChange {
		s.peers.hasReportedChange.Store(true)
	}
}

type latencySample struct {
	latency time.Duration
	time    time.Time
}

// getPeakLatency returns the decaying maximum of the heartbeats' durations.
func (p *Peer) getPeakLatency() time.Duration {
	peak := p.peakLatency.Load()
	if peak == nil {
		return 0
	}
	return time.Duration(float64(peak.latency) * math.Exp2(-time.Since(peak.time).Seconds()/latencyHalfLife.Seconds()))
}

// computeSuspicionDelay grows when most nodes are slow, which means congestion and not failure.
// Suspecting them would shrink the data shard count, and so send more bytes. A minority of
// paused nodes cannot raise it. See journal/storage-congestion.md.
func computeSuspicionDelay(peakLatencies []time.Duration) time.Duration {
	median := slices.Sorted(slices.Values(peakLatencies))[len(peakLatencies)/2]
	return max(minSuspicionDelay, suspicionFactor*median)
}

func (s *peerSet) sendHeartbeat(
	ctx context.Context, target *Peer, address string, request protocol.Heartbeat, suspicionDelay time.Duration,
) {
	defer target.heartbeatStartTime.Store(nil)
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
		health, err := rpc.Call(ctx, target.client, address, protocol.GetStorageHealth, request)
		if protocol.GetCode(err) == protocol.CodeForbidden {
			s.members.ReportRefusal()
		}
		response <- health
	}()
	for {
		shardCount := target.acknowledgedShardCount.Load()
		select {
		case health := <-response:
			target.peakLatency.Store(&latencySample{max(time.Since(start), target.getPeakLatency()), time.Now()})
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
	target.silenceStartTime.Store(nil)
	target.doesNotReachThisNode.Store(health.Name == target.name && target.disk == nil &&
		!slices.Contains(health.ReachableNodes, s.client.Identity.Name))
	target.isUnwritable.Store(health.Name != target.name || (!health.IsWritable && !health.HasReserve))
	target.health.Store(&health) // Last, so that a health that is not nil implies measured flags.
	if target.isUnwritable.Load() {
		s.heartbeatFailed.Broadcast()
	}
}
