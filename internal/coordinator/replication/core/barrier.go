package core

import (
	"slices"

	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
)

// Raft is safe only if no node forgets a vote or an acknowledged entry. Any start may follow a rollback of the disk,
// so a node N neither votes nor acknowledges until it is admitted to a group, in one of two ways.
//
// Barrier. The leader of term T commits an entry that it proposed after hearing from this incarnation, and N is not
// part of that quorum.
//
//  1. A majority was still in term T after N started, so no later term had a leader by then, and no earlier one can
//     commit any more. Every forgotten acknowledgement thus concerns an entry that precedes the barrier in the
//     leader's log, or that can never be committed. N copies that log at least through the barrier (copier.minLast).
//  2. N starts at term T with a vote for itself. N may also have voted for a candidate of a term above T. But that
//     candidate asked before the barrier existed, and a majority without N holds the barrier, so it finds none.
//
// Epoch change (epoch.go). This incarnation promised the epoch before its group existed, so N has forgotten nothing
// that it did in that group. A group never survives the restart of its majority.

const (
	pollRetryTicks = 5
	// refusalTicks is the lifetime of a PollReply with IsRefused.
	refusalTicks = 100
)

// barrier is an empty entry that the leader proposed after it heard from a peer's incarnation.
type barrier struct {
	incarnation uint64
	isCommitted bool
}

// leaveGroup stops Raft or a copy. The node then polls until it is admitted again.
func (n *Node) leaveGroup() {
	n.stopRaft()
	n.copier, n.installer = nil, nil
}

func (n *Node) sendPolls() {
	poll := &Poll{Promise: n.getPromise(), Acknowledged: n.acknowledged}
	for _, address := range n.listCoordinatorAddresses() {
		n.sendMessage(protocol.Node{Address: address}, &Message{Poll: poll})
	}
}

func (n *Node) listCoordinatorAddresses() []string {
	addresses := slices.Clone(n.config.SeedAddresses)
	for _, peer := range n.peers {
		if !n.isRemoved(peer.Name) {
			addresses = append(addresses, peer.Address)
		}
	}
	slices.Sort(addresses)
	return excludeName(slices.Compact(addresses), n.config.Self.Address)
}

func (n *Node) answerPoll(request *Message) {
	name, poll := request.From.Name, request.Poll
	hasAcknowledged := n.hasCommittedEntry(poll.Acknowledged)
	switch {
	case n.raft == nil:
		return
	case !hasAcknowledged && n.isComplete(poll.Acknowledged):
		// The node keeps its log of an earlier lineage, and stops nothing. That log may yet replace an unacknowledged
		// restore, so only the leader of an acknowledged one advises giving it up.
		if n.isServing() && n.getUnacknowledgedRestore() == nil {
			n.sendMessage(request.From, &Message{ReplyTo: request.Incarnation, PollReply: &PollReply{IsRefused: true}})
		}
		return
	case n.isServing() && !n.leadership.archives.CheckNode(name, poll.Promise, poll.Acknowledged, hasAcknowledged):
		return // The node need not be a member, because a leader with an old disk may not know it.
	case slices.Contains(n.admitted, request.Incarnation):
		n.sendAdmission(request.From, request.Incarnation)
		return
	case !n.isServing() || !n.log.membership.hasMember(name):
		return
	}
	barriers := n.leadership.barriers
	current := barriers[name]
	if current == nil || current.incarnation != request.Incarnation {
		current = &barrier{incarnation: request.Incarnation}
		barriers[name] = current
		n.Propose(Proposal{Finish: func(_ any, err error) {
			current.isCommitted = err == nil
			if current.isCommitted {
				n.sendAdmission(request.From, request.Incarnation)
			} else {
				delete(barriers, name)
			}
		}})
	}
	if current.isCommitted {
		n.sendAdmission(request.From, request.Incarnation)
	}
}

func (n *Node) sendAdmission(receiver protocol.Node, incarnation uint64) {
	stored := &n.log.metadata
	reply := &PollReply{
		Term: stored.Term, Last: stored.Last, HasBarrier: true, Memberships: []Membership{n.log.membership},
	}
	n.sendMessage(receiver, &Message{ReplyTo: incarnation, PollReply: reply})
}

// receivePollReply prefers a later epoch to the group that the node has joined or is joining. The survivors of an
// ended epoch admit a node without a barrier, so their replies always precede the leader's.
func (n *Node) receivePollReply(message *Message) {
	reply, minEpoch := message.PollReply, n.getPromise()
	if reply.IsRefused {
		n.recordRefusal(message.From)
		return
	}
	if n.raft != nil {
		minEpoch++
	} else if n.copier != nil && n.copier.isJoining() {
		minEpoch = max(minEpoch, recovery.GetEpoch(n.copier.term)+1)
	}
	if reply.HasBarrier && recovery.GetEpoch(reply.Term) >= minEpoch {
		n.stopRaft() // A failed copy must not count as a return to the later group.
		n.startCopy(message.From, reply.Last.withLineage(message.Lineage), reply.Term)
	}
}

// recordRefusal affects only the log output and the Status. The node goes on polling.
func (n *Node) recordRefusal(leader protocol.Node) {
	wasRefused := n.isRefused()
	n.refusalEndTick = n.tickCount + refusalTicks
	if !wasRefused && n.isRefused() {
		n.config.Logger.Error("the leader refuses this coordinator", "leader", leader.Name,
			"error", describeNotGivenUp("ledger", n.config.Self.Name))
	}
}

func (n *Node) isRefused() bool { return n.raft == nil && n.tickCount < n.refusalEndTick }
