package core

import (
	"hash/fnv"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// maxPromotionLag is the number of entries by which a learner may trail when it becomes a voter.
const maxPromotionLag = 1000

// Membership is one configuration of the group. Its slices are immutable.
type Membership struct {
	Revision uint64
	Members  []protocol.Node
	// Learners names the Members that do not vote yet.
	Learners []string
	// Removed names the former members. A name is never reused.
	Removed []string
	// Archives lists the storage nodes that vote. It is nil in epoch 0, in which the state machine's do.
	Archives []protocol.Node `cbor:",omitempty"`
	// Admitted lists the incarnations that took part in the change to this epoch.
	Admitted []uint64 `cbor:",omitempty"`
	// EpochEnds holds the last entry of each recent earlier epoch.
	EpochEnds []Position `cbor:",omitempty"`
	// Restore began the log's lineage. It is nil in the first lineage, and in one from a release before 0.8.0.
	Restore *protocol.RestoreRecord `cbor:",omitempty"`
}

// membershipContext is the Context of a membership entry.
type membershipContext struct {
	Membership
	Attribution protocol.Attribution `cbor:",omitzero"`
}

// computeID derives a Raft ID from a name. It avoids zero and the library's reserved IDs.
func computeID(name string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name))
	return hash.Sum64()&(1<<62-1) | 1<<62
}

func (m Membership) hasMember(name string) bool {
	return slices.ContainsFunc(m.Members, func(member protocol.Node) bool { return member.Name == name })
}

func (m Membership) listVoters() (names []string) {
	for _, member := range m.Members {
		if !slices.Contains(m.Learners, member.Name) {
			names = append(names, member.Name)
		}
	}
	return names
}

func (m Membership) makeConfState() *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, name := range m.listVoters() {
		state.Voters = append(state.Voters, computeID(name))
	}
	for _, name := range m.Learners {
		state.Learners = append(state.Learners, computeID(name))
	}
	return state
}

// hasQuorum reports whether isCounted holds for a majority of the voters.
func (m Membership) hasQuorum(isCounted func(name string) bool) bool {
	voters := m.listVoters()
	voterCount := len(voters)
	return 2*len(slices.DeleteFunc(voters, isCounted)) < voterCount
}

func excludeName(names []string, excluded string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == excluded })
}

// AddMember adds member as a learner, which the leader promotes once it has caught up.
func (n *Node) AddMember(member protocol.Node, operator string, finish func(error)) {
	next := n.log.membership
	conflictIndex := slices.IndexFunc(next.Members, func(other protocol.Node) bool {
		return computeID(other.Name) == computeID(member.Name) || other.Address == member.Address
	})
	switch {
	case !n.isServing() || slices.Contains(next.Members, member):
		n.RequestReadIndex(finish)
	case conflictIndex >= 0:
		other := next.Members[conflictIndex]
		finish(
			protocol.NewError(
				protocol.CodeConflict,
				"coordinator %s at %s has the same name or address; remove it first",
				other.Name,
				other.Address,
			),
		)
	case slices.Contains(next.Removed, member.Name):
		finish(
			protocol.NewError(
				protocol.CodeConflict,
				"the name %s belongs to a removed coordinator; choose another",
				member.Name,
			),
		)
	default:
		next.Members = append(slices.Clone(next.Members), member)
		next.Learners = append(slices.Clone(next.Learners), member.Name)
		n.proposeMembership(raftpb.ConfChangeAddLearnerNode, computeID(member.Name), next, operator, finish)
	}
}

// RemoveMember removes the named member, unless the others would lack an active quorum.
// A leader that is asked to remove itself transfers its leadership and refuses.
func (n *Node) RemoveMember(name, operator string, finish func(error)) {
	current := n.log.membership
	next := current
	next.Members = slices.DeleteFunc(
		slices.Clone(current.Members),
		func(m protocol.Node) bool { return m.Name == name },
	)
	next.Learners = excludeName(current.Learners, name)
	next.Removed = append(slices.Clone(current.Removed), name)
	switch {
	case !n.isServing() || slices.Contains(current.Removed, name):
		n.RequestReadIndex(finish)
	case !current.hasMember(name):
		finish(protocol.NewError(protocol.CodeNotFound, "no coordinator is named %.80q", name))
	case len(next.Members) == 0:
		finish(protocol.NewError(protocol.CodeConflict, "%s is the only coordinator; add another first", name))
	case !next.hasQuorum(func(voter string) bool { return n.isActive(computeID(voter)) }):
		finish(
			protocol.NewError(
				protocol.CodeUnavailable,
				"without %s, no majority of the voters %v is reachable; start or remove the others first",
				name,
				next.listVoters(),
			),
		)
	case name == n.config.Self.Name:
		n.TransferLeadership()
		finish(n.newNotLeaderError())
	default:
		n.proposeMembership(raftpb.ConfChangeRemoveNode, computeID(name), next, operator, finish)
	}
}

func (n *Node) promoteLearner() {
	next := n.log.membership
	if len(next.Learners) == 0 || !n.canChangeMembership() {
		return
	}
	var name string
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasCaughtUp := progress.State == tracker.StateReplicate &&
			progress.Match+maxPromotionLag >= n.log.metadata.Commit
		if progress.IsLearner && hasCaughtUp && n.isActive(id) {
			name = n.peers[id].Name
		}
	})
	if name != "" {
		next.Learners = excludeName(next.Learners, name)
		n.proposeMembership(raftpb.ConfChangeAddNode, computeID(name), next, "", func(error) {})
	}
}

// canChangeMembership reports that the previous change, in either tier, and the first entry of the term are
// acknowledged. The voters of any two logs that an epoch change may adopt then differ by one node at most.
func (n *Node) canChangeMembership() bool {
	leader := n.leadership
	return !leader.isChangingMembers && leader.archives.GetAcknowledged().Index >= leader.changeIndex
}

// proposeMembership appends an entry that holds both the library's single change and the whole
// resulting membership, so that recovery can read and apply it without Raft. id is zero if no
// coordinator changes.
func (n *Node) proposeMembership(
	kind raftpb.ConfChangeType, id uint64, next Membership, operator string, finish func(error),
) {
	leader := n.leadership
	if !n.canChangeMembership() {
		finish(protocol.NewError(protocol.CodeUnavailable, "another change of the voters is in progress"))
		return
	}
	leader.isChangingMembers = true
	next.Revision = n.log.membership.Revision + 1
	sequence := leader.addProposal(Proposal{Finish: func(_ any, err error) {
		leader.isChangingMembers = false
		finish(err)
	}})
	context := membershipContext{next, n.newAttribution(operator)}
	n.proposeEntries([]*raftpb.Entry{makeMembershipEntry(sequence, kind, id, context)})
}

func makeMembershipEntry(
	sequence uint64,
	kind raftpb.ConfChangeType,
	id uint64,
	context membershipContext,
) *raftpb.Entry {
	data, err := proto.Marshal(
		&raftpb.ConfChange{Id: &sequence, Type: &kind, NodeId: &id, Context: codec.Marshal(context)},
	)
	assertNoError(err)
	return &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data}
}

func (n *Node) newAttribution(operator string) protocol.Attribution {
	if n.config.GetTimeMs == nil {
		return protocol.Attribution{Operator: operator}
	}
	return protocol.Attribution{Operator: operator, TimeMs: n.config.GetTimeMs()}
}

func isMembershipEntry(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange }

func decodeMembership(entry *raftpb.Entry) (change *raftpb.ConfChange, membership Membership) {
	change = new(raftpb.ConfChange)
	assertNoError(proto.Unmarshal(entry.Data, change))
	assertNoError(codec.Unmarshal(change.Context, &membership))
	return change, membership
}

func decodeAttribution(change *raftpb.ConfChange) protocol.Attribution {
	var context membershipContext
	assertNoError(codec.Unmarshal(change.Context, &context))
	return context.Attribution
}

func (n *Node) applyMembership(transaction Transaction, state kv.ReadWriter, entry *raftpb.Entry) (sequence uint64) {
	change, membership := decodeMembership(entry)
	if !slices.Equal(membership.Members, n.log.membership.Members) {
		n.config.Machine.SetMembers(state, slices.Clone(membership.Members), decodeAttribution(change))
	}
	n.log.setMembership(transaction, membership)
	n.recordMembers()
	if n.raft != nil {
		n.raft.ApplyConfChange(change)
	}
	if n.leadership != nil {
		n.leadership.requeueReads()
	}
	n.config.Logger.Info("the membership changed", "voters", membership.listVoters(), "learners", membership.Learners,
		"archives", protocol.ListNames(membership.Archives))
	return change.GetId()
}

func (n *Node) recordMembers() {
	for _, member := range n.log.membership.Members {
		n.recordPeer(member).Node = member
	}
}

func (n *Node) isRemoved(name string) bool { return slices.Contains(n.log.membership.Removed, name) }
