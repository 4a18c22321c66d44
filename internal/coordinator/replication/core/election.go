package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"cirrus.example/cirrus/internal/protocol"
)

// Timeouts, in units of TickInterval.
const (
	heartbeatTicks = 3
	// leaderTimeoutTicks is the silence after which a follower grants votes to other candidates.
	leaderTimeoutTicks = 22
	// staggerTicks separates the followers' first campaigns by more than a one-way delay.
	staggerTicks = 4
	// campaignTicks is the minimum timeout of a campaign.
	campaignTicks      = 15
	maxCampaignBackoff = 8
	// quorumCheckTicks is the period in which a leader must hear from a quorum.
	quorumCheckTicks = 30
	// maxTickStride keeps the interval of heartbeats below leaderTimeoutTicks.
	maxTickStride = 6
)

// election is the election timer. The library draws its own timeouts from an unseedable source,
// so it is ticked only while it leads.
type election struct {
	term, leaderID             uint64
	elapsedTicks, timeoutTicks int
	// leaderlessTermCount lengthens the timeout, so that slow disks or links still elect a leader.
	leaderlessTermCount int
	// campaignDurationTicks is the time for which a leader waited for its votes.
	campaignDurationTicks int
	// needsSyncs is that of the leader's last message.
	needsSyncs bool
}

func (n *Node) tickRaft() {
	if n.leadership != nil {
		n.tickLeader()
		return
	}
	n.election.elapsedTicks++
	if n.election.elapsedTicks < n.election.timeoutTicks {
		return
	}
	if n.election.leaderID != raft.None {
		n.forgetLeader()
		return
	}
	assertNoError(n.raft.Campaign())
	n.resetElectionTimer()
}

// tickLeader slows the library's clock until the first commit, if the votes were slow. The first responses take as
// long, and the library's check of the quorum would precede them.
func (n *Node) tickLeader() {
	stride := min(1+2*n.election.campaignDurationTicks/quorumCheckTicks, maxTickStride)
	if n.isServing() || n.tickCount%uint64(stride) == 0 {
		n.raft.Tick()
		n.observeRole()
	}
	if n.isServing() {
		n.tickArchives()
		n.promoteLearner()
	}
	if n.leadership != nil {
		n.tickLeaderProgress()
	}
}

// ReportDisconnect notes that the connection from the named peer was closed. If that is the
// leader, its process has probably ended, so the election need not wait for a timeout. After a
// false alarm the other followers refuse the pre-vote.
func (n *Node) ReportDisconnect(name string) {
	if n.leadership == nil && n.election.leaderID == computeID(name) {
		n.forgetLeader()
	}
}

func (n *Node) forgetLeader() {
	assertNoError(n.raft.ForgetLeader())
	n.election = election{term: n.election.term, timeoutTicks: n.computeStaggerTicks()}
}

// computeStaggerTicks orders the voters' campaigns, beginning with the leader's successor. The
// first waits two ticks, so that the others have timed out too.
func (n *Node) computeStaggerTicks() int {
	voters := n.log.membership.makeConfState().Voters
	rank := slices.Index(voters, n.id) - slices.Index(voters, n.election.leaderID) - 1
	if rank < 0 {
		rank += len(voters)
	}
	return 2 + rank*staggerTicks
}

func (n *Node) resetElectionTimer() {
	timer := &n.election
	timer.elapsedTicks = 0
	if timer.leaderID != raft.None {
		timer.timeoutTicks = leaderTimeoutTicks
		timer.leaderlessTermCount = 0
		return
	}
	backoff := max(min(timer.leaderlessTermCount, maxCampaignBackoff), n.backoff.ScaleTimeout(1))
	timer.timeoutTicks = backoff * (campaignTicks + n.config.Random.IntN(campaignTicks))
}

// observeRole follows the library's term and leader. It runs after every call that can change them.
func (n *Node) observeRole() {
	status := n.raft.BasicStatus()
	if status.GetTerm() == n.election.term && status.Lead == n.election.leaderID {
		return
	}
	n.election.term = status.GetTerm()
	n.election.leaderID = status.Lead
	n.election.leaderlessTermCount++
	n.election.campaignDurationTicks = n.election.elapsedTicks
	n.resetElectionTimer()
	n.endLeadership()
	if status.RaftState == raft.StateLeader {
		n.startLeadership()
	}
}

// isActive reports whether the member has recently taken part in Raft.
func (n *Node) isActive(id uint64) bool {
	lastTick := n.peers[id].lastMessageTick
	return id == n.id || (lastTick > 0 && n.tickCount-lastTick < quorumCheckTicks)
}

// TransferLeadership asks the most up-to-date active voter to take over, and reports whether
// this node leads and has such a successor. It selects among preferredNames if one of them is such a voter.
func (n *Node) TransferLeadership(preferredNames ...string) bool {
	if n.leadership == nil {
		return false
	}
	var successorID, successorMatch, successorTick uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isPreferred := slices.ContainsFunc(preferredNames, func(name string) bool { return computeID(name) == id })
		if id == n.id || progress.IsLearner || !n.isActive(id) || (len(preferredNames) > 0 && !isPreferred) {
			return
		}
		lastTick := n.peers[id].lastMessageTick
		// The next ID in cyclic order breaks a tie, so that two faulty hosts do not keep choosing each other.
		if successorID == raft.None || cmp.Or(cmp.Compare(progress.Match, successorMatch),
			cmp.Compare(lastTick, successorTick), cmp.Compare(successorID-n.id, id-n.id)) > 0 {
			successorID = id
			successorMatch = progress.Match
			successorTick = lastTick
		}
	})
	if successorID != raft.None {
		n.raft.TransferLeader(successorID)
	} else if len(preferredNames) > 0 {
		return n.TransferLeadership()
	}
	return successorID != raft.None
}

// MakeKeepalives returns, by receiver, heartbeats or heartbeat responses that the driver may repeat
// while Flush waits for the disk. They carry only a term, so they act like delayed duplicates.
func (n *Node) MakeKeepalives() map[protocol.Node]*Message {
	keepalives := map[protocol.Node]*Message{}
	for _, member := range n.log.membership.Members {
		id := computeID(member.Name)
		kind := raftpb.MsgHeartbeatResp
		if n.leadership != nil {
			kind = raftpb.MsgHeartbeat
		}
		if id != n.id && (n.leadership != nil || id == n.election.leaderID) {
			message := &raftpb.Message{Type: &kind, From: new(n.id), To: &id, Term: new(n.election.term)}
			keepalives[member] = n.addSender(&Message{Raft: message})
		}
	}
	return keepalives
}
