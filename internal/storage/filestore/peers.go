package filestore

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// maxPendingBytes bounds the shards that are held in memory for one slow node.
	maxPendingBytes = 512 << 20
	// sendWindowBytes bounds the shards in transit to one node. More concurrent transfers would
	// only overflow the network's queues.
	sendWindowBytes = 16 << 20
	// latePeriod is how long writes avoid a quorum that needs a late node.
	latePeriod = 2 * time.Second
	// incomingHeartbeatTimeout is three times the longest interval between the heartbeats of an unreachable node.
	incomingHeartbeatTimeout = 3 * maxRoundCount * heartbeatInterval
)

// Peer is one storage node, possibly this one, as this node sees it. It is presumed healthy
// until a call fails. Health only steers requests; no guarantee depends on it.
type Peer struct {
	name   string
	client *rpc.Client
	// disk is set only for this node.
	disk    *Disk
	members *membership.Tracker

	isUnreachable, isUnwritable atomic.Bool
	// incomingHeartbeatTime is when the node last sent a heartbeat to this one.
	incomingHeartbeatTime atomic.Pointer[time.Time]
	// lateTime is when a write last waited too long for the node. A prompt shard clears it.
	lateTime atomic.Pointer[time.Time]
	// heartbeatStartTime is nil unless a heartbeat is in progress.
	heartbeatStartTime atomic.Pointer[time.Time]
	// silenceStartTime is when the first shard request after the node's last answer was sent, or nil.
	silenceStartTime atomic.Pointer[time.Time]
	// needsHeartbeat asks for a heartbeat in the next round, and needsChangeReport sets its HasChange.
	needsHeartbeat, needsChangeReport atomic.Bool
	doesNotReachThisNode              atomic.Bool
	peakLatency                       atomic.Pointer[latencySample]
	minRoundTrip                      minRoundTrip
	health                            atomic.Pointer[protocol.StorageHealth]
	acknowledgedShardCount            atomic.Int64
	shardLatency                      shardLatency
	pendingBytes, sendWindow          *semaphore.Weighted
}

// IsUnreachable reports that the last heartbeat failed.
func (p *Peer) IsUnreachable() bool { return p.isUnreachable.Load() }

// isUnreadable reports that a shard is cheaper from any other node.
func (p *Peer) isUnreadable() bool {
	health := p.GetHealth()
	return p.IsUnreachable() || (health != nil && health.IsStalled)
}

func (p *Peer) hasRecentIncomingHeartbeat() bool {
	heartbeatTime := p.incomingHeartbeatTime.Load()
	return heartbeatTime != nil && time.Since(*heartbeatTime) < incomingHeartbeatTimeout
}

// IsUnwritable reports that the node is presumed to take no shards.
func (p *Peer) IsUnwritable() bool { return p.isUnwritable.Load() }

// GetHealth returns the answer to the last heartbeat, or nil before the first.
func (p *Peer) GetHealth() *protocol.StorageHealth { return p.health.Load() }

// WasLate reports whether a write has hedged against the node, which has not been prompt since.
func (p *Peer) WasLate() bool { return p.lateTime.Load() != nil }

func (p *Peer) isLate() bool {
	lateTime := p.lateTime.Load()
	return lateTime != nil && time.Since(*lateTime) < latePeriod
}

// GetAddress returns the address in the current directory.
func (p *Peer) GetAddress() (string, error) {
	directory := p.members.GetSnapshot()
	for _, nodes := range [][]protocol.Node{directory.NextStorageNodes, directory.StorageNodes} {
		if index := slices.IndexFunc(nodes, func(node protocol.Node) bool { return node.Name == p.name }); index >= 0 {
			return nodes[index].Address, nil
		}
	}
	return "", protocol.NewError(protocol.CodeUnavailable, "storage node %s is not in the directory", p.name)
}

type peerSet struct {
	client  *rpc.Client
	members *membership.Tracker
	disk    *Disk
	// heartbeatFailed is broadcast whenever a heartbeat finds a node unwritable.
	heartbeatFailed coalesce.Signal
	// hasReportedChange is set by an incoming heartbeat with HasChange.
	hasReportedChange atomic.Bool
	// changeTime is when a node last became reachable or unreachable.
	changeTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	peers map[string]*Peer
}

func newPeerSet(client *rpc.Client, members *membership.Tracker, disk *Disk) *peerSet {
	return &peerSet{client: client, members: members, disk: disk, peers: map[string]*Peer{}}
}

func (s *peerSet) getPeer(name string) *Peer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.peers[name] == nil {
		s.peers[name] = &Peer{
			name: name, client: s.client.ForNode(name), members: s.members,
			pendingBytes: semaphore.NewWeighted(maxPendingBytes), sendWindow: semaphore.NewWeighted(sendWindowBytes),
		}
		if name == s.client.Identity.Name {
			s.peers[name].disk = s.disk
		}
	}
	return s.peers[name]
}

// listReachable returns the names of the nodes that answered their last heartbeat.
func (s *peerSet) listReachable(nodes []protocol.Node) []string {
	return slices.DeleteFunc(protocol.ListNames(nodes), func(name string) bool {
		health := s.getPeer(name).GetHealth()
		return health == nil || health.Name != name
	})
}

// listWritable returns the names of the nodes that are presumed to take shards.
func (s *peerSet) listWritable(nodes []protocol.Node) []string {
	return slices.DeleteFunc(protocol.ListNames(nodes), func(name string) bool {
		return s.getPeer(name).isUnwritable.Load()
	})
}

// listUnwritable is the complement of listWritable.
func (s *peerSet) listUnwritable(nodes []protocol.Node) []string {
	return slices.DeleteFunc(protocol.ListNames(nodes), func(name string) bool {
		return !s.getPeer(name).isUnwritable.Load()
	})
}
