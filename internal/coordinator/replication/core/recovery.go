package core

import (
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// Recovery
//
// Raft is safe only if no node forgets a vote or an acknowledged entry. Any start may follow a
// rollback of the disk, so a node neither votes nor acknowledges until it has recovered.
//
// Assumption: at any time, fewer than half of the voters are stale. A voter is stale from a
// rollback of its disk until it has recovered; one that is declared lost is stale until removed.
//
// Claim: when node N starts Raft, (1) its log holds every entry that was, or can still be,
// committed with an acknowledgement that N has forgotten, and (2) N cannot vote in a term in
// which a forgotten vote of N can still elect a leader. Raft's own proof then applies, because N
// behaves like a node that forgot nothing relevant.
//
// N polls its peers under a fresh incarnation, and takes whichever exit opens first.
//
// Barrier exit. The leader of term T commits an entry that it proposed after hearing from this
// incarnation, and N, which acknowledges nothing yet, is not part of that quorum.
//
//  1. A majority was still in term T after N started, so no later term had a leader by then, and
//     no earlier one can commit any more. Every forgotten acknowledgement thus concerns an entry
//     that precedes the barrier in the leader's log, or that can never be committed. N copies
//     that log at least through the barrier (copier.minLast).
//  2. N starts at term T with a vote for itself. N may also have voted for a candidate of a term
//     above T. But that candidate asked before the barrier existed, and if it is not in the
//     barrier's quorum, each voter that is refuses it as less up to date; a majority without N
//     holds the barrier, so the candidate finds none.
//
// All-peers exit. Every voter answers two successive rounds with the same incarnation, so all the
// answering processes were running at one instant between the rounds.
//
//  1. An entry that is committed at that instant is on a majority, of which one voter is not stale
//     and reports it in the second round. An entry that is committed later is in the log of its
//     leader, which was running at that instant and reports it too. N copies the most up-to-date
//     log. One round is not enough; see evaluatePoll.
//  2. A candidate that can still win with a forgotten vote is running, and reports its term. A vote
//     names the incarnation that asked (Message.ReplyTo), so one for a candidate that restarted
//     is void. N starts at the highest reported term with a vote for itself.
//
// Voters that are not polled. A removed or lost voter could be that leader or candidate. Each Poll
// therefore names them, and its receiver stops voting for a removed voter, and ignores a lost one
// altogether, before it answers. A lost voter is then indistinguishable from one that restarted
// with an empty disk, even if the operator was wrong and it still runs.
//
// If empty and lost disks are a majority, the assumption is visibly broken and no exit opens. A
// majority of old disks is invisible here; the storage nodes' archives reveal it (restore.go).
// Package simulation has a script for each step, and plants a bug in each safeguard.

const (
	pollRetryTicks = 5
	// pollTimeoutTicks discards old replies, whose senders may have stopped.
	pollTimeoutTicks = 250
	// missingVoterTicks is the silence after which a voter is reported as missing.
	missingVoterTicks = 50
)

// poll is the state of the polling phase of recovery.
type poll struct {
	round        uint64
	elapsedTicks int
	// removedCount is the number of removals that every Poll of this round has announced.
	removedCount int
	// replies holds the PollReply messages of this round, this node's included, by sender.
	replies map[string]*Message
	// previous holds the replies of the preceding round, if that was complete.
	previous map[string]*Message
}

// barrier is an empty entry that the leader proposed after it heard from a peer's incarnation.
type barrier struct {
	incarnation uint64
	isCommitted bool
}

func (n *Node) startPoll() {
	n.copier = nil
	n.poll = &poll{}
	n.startPollRound(nil)
}

func (n *Node) startPollRound(previous map[string]*Message) {
	own := n.addSender(&Message{PollReply: n.makePollReply(0)})
	n.poll.round = n.config.Random.Uint64()
	n.poll.previous = previous
	n.poll.removedCount = len(n.removed)
	n.poll.replies = map[string]*Message{n.config.Self.Name: own}
	n.sendPolls()
}

func (n *Node) sendPolls() {
	addresses := slices.Clone(n.config.SeedAddresses)
	for _, peer := range n.peers {
		if !slices.Contains(n.log.membership.Removed, peer.Name) {
			addresses = append(addresses, peer.Address)
		}
	}
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		if address != n.config.Self.Address {
			poll := &Poll{
				Round: n.poll.round, Removed: n.removed, Revision: n.log.membership.Revision,
				Lost: n.lost, LostBy: n.lostBy,
			}
			n.sendMessage(protocol.Node{Address: address}, &Message{Poll: poll})
		}
	}
}

func (n *Node) tickPoll() {
	n.poll.elapsedTicks++
	switch {
	case n.poll.elapsedTicks >= pollTimeoutTicks:
		if n.isMajorityLost {
			n.config.Logger.Error(
				"a majority of the coordinators lost their data; see `cirrus alliance restore --help`",
			)
		} else {
			n.config.Logger.Warn("recovery needs a leader, or a reply from every coordinator",
				"missing", n.missingVoters)
		}
		n.startPoll()
	case n.poll.elapsedTicks%pollRetryTicks == 0:
		n.sendPolls()
		if n.poll.elapsedTicks >= missingVoterTicks {
			summary := n.poll.summarizeReplies(n.removed, n.lost)
			n.missingVoters = summary.missing
			n.isMajorityLost = summary.isMajorityLost
		}
	case n.poll.elapsedTicks == 1:
		n.evaluatePoll() // A sole voter receives no reply; see sole_voter.go.
	}
}

func (n *Node) makePollReply(round uint64) *PollReply {
	stored := &n.log.metadata
	return &PollReply{
		Round: round, Term: stored.Term, Last: stored.Last,
		IsBlank: !stored.HasRecovered, HasRunBefore: n.config.HasRunBefore,
		Memberships: n.listMemberships(), Lost: n.lost, LostBy: n.lostBy,
	}
}

func (n *Node) answerPoll(request *Message) {
	// The sender cannot learn the terms of former members, which may hold its forgotten vote.
	// From now on they get no vote from this node.
	n.recordRemoved(request.Poll.Removed)
	if n.recordLost(request.Poll.Lost, request.Poll.LostBy) && n.poll != nil {
		n.startPollRound(nil)
	}
	sendReply := func(hasBarrier bool) {
		reply := n.makePollReply(request.Poll.Round)
		reply.HasBarrier = hasBarrier
		n.sendMessage(request.From, &Message{ReplyTo: request.Incarnation, PollReply: reply})
	}
	name := request.From.Name
	if !n.isServing() || !n.log.membership.hasMember(name) {
		sendReply(false)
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
				sendReply(true)
			} else {
				delete(barriers, name)
			}
		}})
	}
	sendReply(current.isCommitted)
}

func (n *Node) receivePollReply(message *Message) {
	reply := message.PollReply
	hasNewLoss := n.recordLost(reply.Lost, reply.LostBy)
	if reply.HasBarrier {
		n.startCopy(message.From, reply.Last, reply.Term)
		return
	}
	for _, membership := range reply.Memberships {
		for _, member := range membership.Members {
			n.recordPeer(member)
		}
	}
	n.recordRemoved(reply.Memberships[0].Removed)
	// A release that does not know of declarations would go on hearing the lost voter.
	hearsLostVoter := slices.ContainsFunc(n.lost, func(name string) bool { return !slices.Contains(reply.Lost, name) })
	if hasNewLoss || len(n.removed) > n.poll.removedCount {
		n.startPollRound(nil)
	} else if reply.Round == n.poll.round && !hearsLostVoter {
		n.poll.replies[message.From.Name] = message
		n.evaluatePoll()
	}
}

// evaluatePoll takes the all-peers exit if it is open. One complete round is not enough, because
// its replies describe different instants: an entry can reach a peer that has already replied, be
// committed with this node's forgotten acknowledgement, and vanish from a leader that has yet to
// reply. Two rounds with the same incarnations exclude that.
func (n *Node) evaluatePoll() {
	summary := n.poll.summarizeReplies(n.removed, n.lost)
	best := summary.best.PollReply
	// A former member recovers too: those that have not applied its removal may need its vote.
	name := n.config.Self.Name
	wasAdded := slices.ContainsFunc(
		best.Memberships,
		func(m Membership) bool { return m.hasMember(name) || slices.Contains(m.Removed, name) },
	)
	switch {
	case !wasAdded || len(summary.missing) > 0 || summary.isMajorityLost:
	case !summary.isStable:
		n.startPollRound(n.poll.replies)
		n.evaluatePoll()
	case n.log.metadata.Last.isBefore(best.Last):
		n.startCopy(summary.best.From, best.Last, summary.term)
	default:
		// A new alliance has no history to lose. Its driver tells it from one that was rebuilt.
		isFounding := !n.log.metadata.HasRecovered && !n.config.HasRunBefore && best.Last.Index == 1
		n.isConfirmed = n.isConfirmed || isFounding
		n.startRaft(summary.term)
	}
}

type pollSummary struct {
	// best is the reply with the most up-to-date log, and term the highest term of any reply.
	best *Message
	term uint64
	// missing names the voters that have not replied.
	missing []string
	// isStable reports that every voter had the same incarnation in the previous round.
	isStable bool
	// isMajorityLost reports that a committed entry may be on no remaining disk.
	isMajorityLost bool
}

func (p *poll) summarizeReplies(removed, lost []string) pollSummary {
	summary := pollSummary{isStable: true}
	var appliedRevision uint64
	for _, name := range slices.Sorted(maps.Keys(p.replies)) {
		reply := p.replies[name].PollReply
		summary.term = max(summary.term, reply.Term)
		appliedRevision = max(appliedRevision, reply.Memberships[0].Revision)
		if summary.best == nil || summary.best.PollReply.Last.isBefore(reply.Last) {
			summary.best = p.replies[name]
		}
	}
	isPresent := func(name string) bool { return !slices.Contains(lost, name) }
	hasLostData := func(name string) bool {
		if !isPresent(name) {
			return true
		}
		message := p.replies[name]
		hasHistory := summary.best.PollReply.Last.Index > 1
		return message != nil && message.PollReply.IsBlank && (message.PollReply.HasRunBefore || hasHistory)
	}
	// Any membership in the best log may be in force, unless a later one is known to be committed.
	memberships := summary.best.PollReply.Memberships
	for index, membership := range memberships {
		if index+1 < len(memberships) &&
			(membership.Revision < appliedRevision || slices.ContainsFunc(removed, membership.hasMember)) {
			continue
		}
		summary.isMajorityLost = summary.isMajorityLost || membership.hasQuorum(hasLostData)
		if len(lost) > 0 && len(membership.Members) > 0 && !membership.hasQuorum(isPresent) {
			summary.isMajorityLost = true
		}
		for _, name := range membership.listVoters() {
			if !isPresent(name) {
				continue
			}
			if current, previous := p.replies[name], p.previous[name]; current == nil {
				summary.missing = append(summary.missing, name)
			} else if previous == nil || previous.Incarnation != current.Incarnation {
				summary.isStable = false
			}
		}
	}
	slices.Sort(summary.missing)
	summary.missing = slices.Compact(summary.missing)
	return summary
}
