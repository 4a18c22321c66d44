package core

import (
	"maps"
	"slices"
)

// Any start may follow a rollback of the disk, so a node neither votes nor acknowledges entries
// until it holds everything that it may have promised. It polls its peers, and leaves recovery by
// whichever exit opens first:
//
//   - Barrier: the leader commits a new entry without this node, which then copies the leader's log.
//   - All peers: every voter replies, and the node copies the most up-to-date log.

const (
	pollRetryTicks = 5
	// pollTimeoutTicks discards old replies, whose senders may have stopped.
	pollTimeoutTicks = 250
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
	n.copier, n.poll = nil, &poll{}
	n.startPollRound(nil)
}

func (n *Node) startPollRound(previous map[string]*Message) {
	own := n.addSender(&Message{PollReply: n.makePollReply(0)})
	n.poll.round, n.poll.previous, n.poll.removedCount = n.config.Random.Uint64(), previous, len(n.removed)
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
			n.sendMessage(address, &Message{Poll: &Poll{Round: n.poll.round, Removed: n.removed}})
		}
	}
}

func (n *Node) tickPoll() {
	n.poll.elapsedTicks++
	switch {
	case n.poll.elapsedTicks >= pollTimeoutTicks:
		if summary := n.poll.summarizeReplies(n.removed); summary.isMajorityLost {
			n.config.Logger.Error("a majority of the coordinators lost their data; see `cirrus alliance restore --help`")
		} else {
			n.config.Logger.Warn("recovery needs a leader, or a reply from every coordinator", "missing", summary.missing)
		}
		n.startPoll()
	case n.poll.elapsedTicks%pollRetryTicks == 0:
		n.sendPolls()
	case n.poll.elapsedTicks == 1:
		n.evaluatePoll() // A sole voter receives no reply.
	}
}

func (n *Node) makePollReply(round uint64) *PollReply {
	stored := &n.log.metadata
	return &PollReply{
		Round: round, Term: stored.Term, Last: stored.Last,
		IsBlank: !stored.HasRecovered, HasRunBefore: n.config.HasRunBefore,
		Memberships: n.listMemberships(),
	}
}

func (n *Node) answerPoll(request *Message) {
	// The sender cannot learn the terms of former members, which may hold its forgotten vote.
	// From now on they get no vote from this node.
	n.recordRemoved(request.Poll.Removed)
	sendReply := func(hasBarrier bool) {
		reply := n.makePollReply(request.Poll.Round)
		reply.HasBarrier = hasBarrier
		n.sendMessage(request.From.Address, &Message{ReplyTo: request.Incarnation, PollReply: reply})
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
			if current.isCommitted = err == nil; current.isCommitted {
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
	if reply.HasBarrier {
		n.startCopy(message.From, reply.Last, reply.Term)
		return
	}
	for _, membership := range reply.Memberships {
		for _, member := range membership.Members {
			n.recordPeer(member)
		}
	}
	if n.recordRemoved(reply.Memberships[0].Removed); len(n.removed) > n.poll.removedCount {
		n.startPollRound(nil)
	} else if reply.Round == n.poll.round {
		n.poll.replies[message.From.Name] = message
		n.evaluatePoll()
	}
}

// evaluatePoll takes the all-peers exit if it is open. One complete round is not enough, because
// its replies describe different instants: an entry can reach a peer that has already replied, be
// committed with this node's forgotten acknowledgement, and vanish from a leader that has yet to
// reply. Two rounds with the same incarnations exclude that.
func (n *Node) evaluatePoll() {
	summary := n.poll.summarizeReplies(n.removed)
	best := summary.best.PollReply
	// A former member recovers too: those that have not applied its removal may need its vote.
	name := n.config.Self.Name
	wasAdded := slices.ContainsFunc(best.Memberships, func(m Membership) bool { return m.hasMember(name) || slices.Contains(m.Removed, name) })
	switch {
	case !wasAdded || len(summary.missing) > 0 || summary.isMajorityLost:
	case !summary.isStable:
		n.startPollRound(n.poll.replies)
		n.evaluatePoll()
	case n.log.metadata.Last.isBefore(best.Last):
		n.startCopy(summary.best.From, best.Last, summary.term)
	default:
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

func (p *poll) summarizeReplies(removed []string) pollSummary {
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
	hasLostData := func(name string) bool {
		message := p.replies[name]
		hasHistory := summary.best.PollReply.Last.Index > 1
		return message != nil && message.PollReply.IsBlank && (message.PollReply.HasRunBefore || hasHistory)
	}
	// Any membership in the best log may be in force, unless a later one is known to be committed.
	memberships := summary.best.PollReply.Memberships
	for index, membership := range memberships {
		if index+1 < len(memberships) && (membership.Revision < appliedRevision || slices.ContainsFunc(removed, membership.hasMember)) {
			continue
		}
		summary.isMajorityLost = summary.isMajorityLost || membership.hasQuorum(hasLostData)
		for _, name := range membership.listVoters() {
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
