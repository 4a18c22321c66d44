package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A sole voter has no peer to poll, so it starts on whatever its disk holds. If that disk predates the
// growth of the group, the node forks the log: its entries may equal the group's in term and index, and
// it considers them committed. Such a fork is unconfirmed (restore.go), and no copy can repair it.

// provesGrowth reports that this node's log knows no other voter, although message shows that the group
// has committed more. No change commits without a sole voter's own sync, so its disk was rolled back.
func (n *Node) provesGrowth(message *Message) bool {
	isSoleVoter := func(m Membership) bool { return slices.Equal(m.listVoters(), []string{n.config.Self.Name}) }
	var revision uint64
	isFromVoter := false
	switch {
	case message.Poll != nil:
		revision = message.Poll.Revision
	case message.PollReply != nil:
		revision = message.PollReply.Memberships[0].Revision
	case message.Raft != nil:
		kind := message.Raft.GetType()
		isFromVoter = message.Raft.GetTo() == n.id &&
			(isLeaderMessage(message.Raft) || kind == raftpb.MsgPreVote || kind == raftpb.MsgVote)
	}
	if (!isFromVoter && revision <= n.log.membership.Revision) || n.copier != nil || !isSoleVoter(n.log.membership) {
		return false
	}
	memberships := n.listMemberships()
	last := memberships[len(memberships)-1]
	return isSoleVoter(last) && (isFromVoter || revision > last.Revision)
}

// discardOutdatedLog makes the disk blank, so that the next recovery copies the whole state.
func (n *Node) discardOutdatedLog() {
	n.stopRaft()
	// The term keeps NewNode from writing the genesis again.
	n.clearLog(metadata{Epoch: n.log.metadata.Epoch, Term: n.log.metadata.Term})
	n.isRecovered, n.isConfirmed, n.isOutdated = false, false, true
	n.startPoll()
}

// IsOutdated reports that the node has discarded its log. The driver must start it again, because the
// application may have cached what it derived from the fork.
func (n *Node) IsOutdated() bool { return n.isOutdated }
