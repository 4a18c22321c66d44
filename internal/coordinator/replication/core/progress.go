package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"cirrus.example/cirrus/internal/coordinator/recovery"
)

// This file keeps a node that answers, but does no work, from blocking a leader for longer than a dead one would.

const (
	// pollLifetimeTicks is how long a peer counts as waiting for admission after its Poll.
	pollLifetimeTicks = 50
	// maxUnansweredTicks is how long a leader probes the storage nodes before another coordinator tries.
	maxUnansweredTicks = 200
)

// leaderProgress measures how long a leader has been blocked.
type leaderProgress struct {
	commitIndex uint64
	// stalledTicks counts the ticks in which only the restarted voters were missing for a commit after commitIndex.
	stalledTicks int
	// unansweredTicks counts the successive ticks in which too few nodes have answered for an epoch change.
	unansweredTicks int
}

// needsEpochChange reports that this node leads, and that its epoch must end for commands to be acknowledged.
func (n *Node) needsEpochChange() bool {
	return n.isServing() && n.leadership.archives.NeedsEpochChange() ||
		n.leadership != nil && n.leadership.progress.stalledTicks >= recovery.MaxBarrierTicks
}

// tickLeaderProgress must be called at each tick of a leader.
func (n *Node) tickLeaderProgress() {
	progress, commitIndex := &n.leadership.progress, n.log.metadata.Commit
	progress.stalledTicks++
	if commitIndex != progress.commitIndex || !n.isCommitAwaitingAdmission() {
		progress.commitIndex, progress.stalledTicks = commitIndex, 0
	}
	// Only the leader sees that the archives need an epoch change. If most of them poll it, but do not answer its
	// probes, the fault may be that of its own connections.
	progress.unansweredTicks++
	if n.candidate == nil || !n.candidate.LacksQuorum() || !n.isServing() ||
		!n.leadership.archives.NeedsEpochChange() || !n.leadership.archives.HasPollingMajority() {
		progress.unansweredTicks = 0
	} else if progress.unansweredTicks%maxUnansweredTicks == 0 && n.TransferLeadership() {
		n.config.Logger.Warn("transferring the leadership, because too few nodes answer this host for an epoch change")
	}
}

// isCommitAwaitingAdmission reports that the voters who have synced an uncommitted entry are a majority together with
// those who wait for admission. Their barrier then waits for a voter that is far behind.
func (n *Node) isCommitAwaitingAdmission() bool {
	commitIndex := n.log.metadata.Commit
	if commitIndex == n.log.metadata.Last.Index {
		return false
	}
	isReady, hasWaitingPeer := map[uint64]bool{}, false
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		voter := n.peers[id]
		isWaiting := !progress.IsLearner && voter.pollTick > 0 && n.tickCount-voter.pollTick < pollLifetimeTicks
		isReady[id], hasWaitingPeer = isWaiting || progress.Match > commitIndex, hasWaitingPeer || isWaiting
	})
	return hasWaitingPeer && n.log.membership.hasQuorum(func(name string) bool { return isReady[computeID(name)] })
}
