package core

import (
	"errors"
	"iter"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// checkEpoch reports whether message belongs to this node's epoch. A blank node follows a later
// epoch. Any other holds data that the later epoch may lack, so it stops and keeps its disk.
func (n *Node) checkEpoch(message *Message) bool {
	switch stored := &n.log.metadata; {
	case message.Epoch == stored.Epoch:
		return true
	case message.Epoch < stored.Epoch:
		n.sendMessage(message.From, &Message{})
	case n.isRemoved(message.From.Name) || n.isLost(message.From.Name):
		// The group went on without the sender, so the sender's restore is the stale one.
	case stored.HasRecovered:
		n.isSuperseded = true
	default:
		n.clearLog(metadata{Epoch: message.Epoch})
		n.recordPeer(message.From)
		n.startPoll()
	}
	return false
}

// clearLog removes the entries and the membership, and replaces the metadata with blank.
func (n *Node) clearLog(blank metadata) {
	n.log.update(true, func(transaction Transaction) {
		n.log.metadata = blank
		n.log.resetTo(transaction, Position{})
		n.log.setMembership(transaction, Membership{})
	})
	n.removed = nil
}

// IsSuperseded reports that a quorum was forced without this node. The driver must stop it.
func (n *Node) IsSuperseded() bool { return n.isSuperseded }

// ErrNoState is the error of ForceQuorum on an empty Store, without an Override.State.
var ErrNoState = errors.New("this coordinator holds no ledger")

// Override is an operator's decision to continue without a majority.
type Override struct {
	// MinEpoch must exceed every epoch that this Store has not seen.
	MinEpoch uint64
	// State yields the chunks of a backup or an archive. If it is nil, the node's own state and
	// log are used.
	State iter.Seq2[*ArchiveChunk, error]
	// IsArchive tells ForceQuorum that State is no backup.
	IsArchive bool
	// Prepare updates the chosen state, and returns the members that it lists.
	Prepare func(state kv.ReadWriter) []protocol.Node
}

// ForceQuorum makes a node that has not run yet the only voter of a new epoch, atomically. The
// other members become learners, and are ignored until FinishRollForward. Entries that were
// committed without this node are lost, unless RollForward replays them.
func (n *Node) ForceQuorum(override Override) error {
	stored := &n.log.metadata
	switch {
	case override.State != nil && stored.HasRecovered:
		return errors.New("this coordinator holds a ledger, which may be newer than the backup; " +
			"force a quorum with it, or move its data directory elsewhere")
	case override.State != nil:
		end, membership, err := n.stageArchive(override.State)
		if err != nil {
			return err
		}
		previous := n.loadPreviousBase(newStagedStateReader(n.log.store))
		n.startEpoch(override, &Base{End: end, IsArchive: override.IsArchive, Previous: previous}, membership.Removed)
	case stored.HasRecovered:
		// The lost majority may have committed any entry of the log.
		stored.Commit = stored.Last.Index
		n.applyCommittedEntries()
		n.startEpoch(override, n.describeOwnLog(), nil)
	default:
		return ErrNoState
	}
	return nil
}

// startEpoch installs the staged state if override has one. The chosen state is that of base,
// whose history removed the members named in removed.
func (n *Node) startEpoch(override Override, base *Base, removed []string) {
	origin := base.End
	n.log.update(true, func(transaction Transaction) {
		if override.State != nil {
			activateStagedState(transaction)
		}
		state := newStateWriter(transaction, getGeneration(transaction))
		if n.config.Machine.SaveBase != nil {
			n.config.Machine.SaveBase(state, codec.Marshal(base.dropChecksums()))
		}
		membership := n.makeSoleVoterMembership(override.Prepare(state), removed)
		n.config.Machine.SetMembers(state, slices.Clone(membership.Members), n.newAttribution(""))
		n.log.setMembership(transaction, membership)
		epoch := max(n.log.metadata.Epoch+1, origin.Epoch+1, readAbandonedEpoch(transaction)+1, override.MinEpoch)
		n.log.metadata = metadata{Epoch: epoch, HasRecovered: true, Term: 1}
		n.log.resetTo(transaction, Position{Term: 1, Index: 1})
		transaction.Set(originKey, codec.Marshal(origin))
		transaction.Set(baseKey, codec.Marshal(base))
		transaction.Delete(abandonedKey)
	})
	n.origin, n.base, n.isAbandoned = &origin, base, false
	n.removed = nil
	n.recordMembers()
}

func (n *Node) makeSoleVoterMembership(members []protocol.Node, removed []string) Membership {
	self := n.config.Self
	membership := Membership{Revision: 1, Members: []protocol.Node{self}}
	for _, member := range members {
		if member.Name != self.Name && member.Address != self.Address {
			membership.Members = append(membership.Members, member)
			membership.Learners = append(membership.Learners, member.Name)
		}
	}
	removed = slices.Concat(n.log.membership.Removed, removed)
	slices.Sort(removed)
	membership.Removed = slices.DeleteFunc(slices.Compact(removed), membership.hasMember)
	return membership
}
