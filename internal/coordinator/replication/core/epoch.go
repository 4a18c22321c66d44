package core

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// This file connects a Node to package recovery.

const (
	// maxLeaderlessTicks is the time that a group gets to elect a leader before an epoch change replaces it.
	// Node.backoff scales it.
	maxLeaderlessTicks = 100
	// maintenanceTicks is the interval of the work that no commit waits for.
	maintenanceTicks = 5
	// evidenceSyncTicks is how long acknowledgedKey waits for the sync of an entry, before it gets its own.
	evidenceSyncTicks = 25
	// maxEpochEndCount bounds Membership.EpochEnds.
	maxEpochEndCount = 100
)

// getPromise needs no record of its own, because a promise raises the term.
func (n *Node) getPromise() uint64 { return recovery.GetEpoch(n.log.metadata.Term) }

func (n *Node) getEnd() protocol.ArchivePosition {
	return n.log.metadata.Last.withLineage(n.log.metadata.Lineage)
}

// AnswerPromise serves protocol.Promise.
func (n *Node) AnswerPromise(request protocol.PromiseRequest) protocol.LogReport {
	report := n.grantPromise(request)
	if report.IsGranted && n.raft == nil {
		n.startCandidate()
		n.candidate.Yield()
	}
	return report
}

func (n *Node) grantPromise(request protocol.PromiseRequest) protocol.LogReport {
	isGranted := n.grant.Record(request, n.getPromise())
	if isGranted && request.Epoch > n.getPromise() {
		n.leaveGroup()
		n.backoff.RecordAttempt()
		n.log.update(true, func(Transaction) { n.adoptTerm(recovery.GetFirstTerm(request.Epoch)) })
		n.sendPolls() // The candidate can then admit this node at once.
	}
	return protocol.LogReport{
		Node: n.config.Self, Role: protocol.RoleCoordinator, Incarnation: n.incarnation, Promise: n.getPromise(),
		IsGranted: isGranted, End: n.getEnd(), Acknowledged: n.acknowledged,
		IsRecovered: n.isRecovered, IsBlank: !n.log.metadata.HasRecovered, HasRunBefore: n.config.HasRunBefore,
		HasLeader: n.raft != nil && !n.isLeaderless() || n.copier != nil && n.copier.isJoining(),
		Restore:   n.getUnacknowledgedRestore(), VoterChange: n.config.VoterRecord.Acknowledged,
	}
}

// ReceiveReport handles the answer to a request that Config.SendPromise has sent.
func (n *Node) ReceiveReport(request protocol.PromiseRequest, report protocol.LogReport) {
	if n.candidate != nil && report.Node.Name != n.config.Self.Name {
		n.adoptEvidence(report.Acknowledged)
		n.candidate.Receive(request, report)
	}
}

func (n *Node) isLeaderless() bool {
	return n.leaderlessTicks >= n.backoff.ScaleTimeout(maxLeaderlessTicks)
}

// tickCandidate runs an epoch change for as long as the node has a reason for one.
func (n *Node) tickCandidate() {
	n.leaderlessTicks++
	if n.election.leaderID != 0 {
		n.leaderlessTicks, n.isFounder = 0, false
	}
	if n.backoff.Tick(); n.election.leaderID != 0 && recovery.GetEpoch(n.acknowledged.Term) == n.getPromise() {
		n.backoff.Reset()
	}
	var motive recovery.Motive
	switch {
	case n.raft == nil:
		motive = recovery.MotiveOutside
	case n.isLeaderless():
		motive = recovery.MotiveLeaderless
	case n.isServing() && n.leadership.isEpochEnding || n.needsEpochChange():
		motive = recovery.MotiveForced
	default:
		n.candidate = nil
		return
	}
	n.startCandidate()
	if n.isFounder {
		// This node's epoch has had no leader. The fault may be its own, so the others go first.
		n.isFounder = false
		n.candidate.Yield()
	}
	n.candidate.Tick(motive)
}

func (n *Node) startCandidate() {
	if n.candidate == nil {
		n.candidate = recovery.NewCandidate(recovery.Host{
			AnswerPromise: n.grantPromise, SendPromise: n.config.SendPromise, DescribeLog: n.describeLog,
			HasEntry: n.isComplete, CopyLog: n.copyNewerLog, BeginEpoch: n.beginEpoch,
			SilentNodeTicks: int(n.silentNodeTimeout / TickInterval), Random: n.config.Random, Logger: n.config.Logger,
			Backoff: &n.backoff, AnnouncementTicks: int(n.config.AnnouncementTimeout/TickInterval) - int(n.tickCount),
		})
	}
}

// SetSilentNodeTimeout sets the silence after which an epoch change continues without a voter. Zero means never.
func (n *Node) SetSilentNodeTimeout(timeout time.Duration) {
	if timeout > 0 {
		n.silentNodeTimeout = max(timeout, TickInterval)
	}
}

// EndEpoch makes a leader start an epoch change as soon as enough nodes answer.
func (n *Node) EndEpoch() {
	if n.leadership != nil {
		n.leadership.isEpochEnding = true
	}
}

// GetLastMembership returns the membership at the end of the log, with the archives that epoch 0 implies.
func (n *Node) GetLastMembership() Membership {
	membership := n.log.membership
	for entry := range n.log.scanUnappliedEntries() {
		if isMembershipEntry(entry) {
			_, membership = decodeMembership(entry)
		}
	}
	if membership.Archives == nil && n.log.metadata.Applied.Index > 0 {
		membership.Archives, _ = n.config.Machine.ListStorageNodes(NewStateReader(n.log.store))
	}
	return membership
}

func (n *Node) describeLog() recovery.Log {
	last := n.GetLastMembership()
	log := recovery.Log{
		Voters: recovery.Voters{
			Coordinators: last.listVoters(), AppliedCoordinators: n.log.membership.listVoters(),
			Archives: protocol.ListNames(last.Archives),
		},
		Nodes:    protocol.MergeNodes(slices.Concat(last.Members, last.Archives), n.log.membership.Members),
		Removed:  n.log.membership.Removed,
		IsUnused: n.log.metadata.Lineage == 0 && n.log.metadata.Last.Index == 1+uint64(len(last.EpochEnds)),
	}
	// The profile may know nodes that have replaced those of an old log.
	for _, address := range slices.Concat(n.listCoordinatorAddresses(), n.config.SeedStorageAddresses) {
		if !slices.ContainsFunc(log.Nodes, func(node protocol.Node) bool { return node.Address == address }) {
			log.Nodes = append(log.Nodes, protocol.Node{Address: address})
		}
	}
	log.Nodes = slices.DeleteFunc(log.Nodes, func(node protocol.Node) bool { return node.Name == n.config.Self.Name })
	return log
}

func (n *Node) copyNewerLog(source protocol.LogReport) {
	n.config.Logger.Info("copying a newer log", "source", source.Node.Name, "last_index", source.End.Index)
	if source.Role == protocol.RoleCoordinator {
		n.startCopy(source.Node, source.End, 0)
	} else {
		n.config.FetchArchive(source.Node, n.startInstall(source.Node))
	}
}

// beginEpoch appends the first entry of epoch, which this node has promised, and founds its Raft group. The group
// has the voters of the log, and commits the entry like any other.
func (n *Node) beginEpoch(epoch uint64, admitted []uint64) {
	last, next := n.log.metadata.Last, n.GetLastMembership()
	next.Revision++
	next.Admitted = admitted
	next.EpochEnds = append(slices.Clone(next.EpochEnds[max(0, len(next.EpochEnds)+1-maxEpochEndCount):]), last)
	entry := makeMembershipEntry(0, raftpb.ConfChangeUpdateNode, 0, membershipContext{Membership: next})
	entry.Term, entry.Index = new(recovery.GetFirstTerm(epoch)), new(last.Index+1)
	n.log.update(true, func(transaction Transaction) { n.log.appendEntries(transaction, []*raftpb.Entry{entry}) })
	n.config.Logger.Info("began an epoch", "epoch", epoch, "index", entry.GetIndex())
	n.startRaft(entry.GetTerm())
	n.isFounder = true
	for _, member := range n.log.membership.Members {
		if peer := n.recordPeer(member); slices.Contains(admitted, peer.pollingIncarnation) {
			n.sendAdmission(member, peer.pollingIncarnation)
		}
	}
}

// ViewNewestLog calls read with the state after the last entry of the log, if an epoch change waits and has found no
// newer log. Without a leader, the node cannot tell which entries are committed, and the change keeps them all.
func (n *Node) ViewNewestLog(read func(kv.Reader) error) error {
	if n.candidate == nil || n.candidate.GetObstacle() == "" {
		return protocol.NewError(protocol.CodeUnavailable, "%s waits for no node", n.config.Self.Name)
	}
	state, membership := kv.NewOverlay(NewStateReader(n.log.store)), n.log.membership
	for entry := range n.log.scanUnappliedEntries() {
		membership = n.replayEntry(state, entry, membership)
	}
	return read(state)
}

// DeclareLost serves protocol.DeclareLost, if ViewNewestLog succeeds with authorize.
func (n *Node) DeclareLost(
	request protocol.Declaration,
	authorize func(kv.Reader) error,
) (protocol.Declaration, error) {
	if err := n.ViewNewestLog(authorize); err != nil {
		return protocol.Declaration{}, err
	}
	return n.candidate.DeclareLost(request)
}

// trackArchives follows the application of entries on a leader.
func (n *Node) trackArchives(entries []*raftpb.Entry) {
	leader := n.leadership
	for _, entry := range entries {
		isFirst := leader.archives == nil && entry.GetTerm() == leader.term
		if isFirst {
			first := getPosition(entry).withLineage(n.log.metadata.Lineage)
			leader.archives = recovery.NewTracker(first, n.admitted, func(position protocol.ArchivePosition) {
				n.config.OnAcknowledged(position.Index)
			})
		}
		if leader.archives != nil && (isFirst || isMembershipEntry(entry)) {
			leader.changeIndex = entry.GetIndex()
			n.updateArchiveVoters()
		}
	}
}

func (n *Node) updateArchiveVoters() {
	if voters := n.log.membership.Archives; voters != nil {
		n.leadership.archives.SetVoters(protocol.ListNames(voters))
		return
	}
	current, targets := n.config.Machine.ListStorageNodes(NewStateReader(n.log.store))
	n.leadership.archives.SetVoters(protocol.ListNames(current), protocol.ListNames(targets))
}

// tickArchives proposes the barriers and the changes of voters that the storage nodes need.
func (n *Node) tickArchives() {
	leader := n.leadership
	leader.archives.Tick()
	n.recordAcknowledged(leader.archives.GetAcknowledged())
	if finish := leader.archives.StartBarrier(); finish != nil {
		n.Propose(Proposal{Finish: func(_ any, err error) {
			if err != nil {
				finish(0)
			} else {
				finish(n.log.metadata.Applied.Index)
			}
		}})
	}
	next := n.log.membership
	switch {
	case n.tickCount%maintenanceTicks != 0:
	case recovery.IsExhausted(leader.term):
		n.EndEpoch()
	case next.Archives == nil:
		n.updateArchiveVoters()
	case n.canChangeMembership() && next.Restore != nil && next.Restore.IsFencing:
		next.Restore = recovery.ConfirmRestore(*next.Restore)
		n.proposeMembership(raftpb.ConfChangeUpdateNode, 0, next, "", func(error) {})
	case n.canChangeMembership():
		_, targets := n.config.Machine.ListStorageNodes(NewStateReader(n.log.store))
		next.Archives = leader.archives.FindNextVoters(next.Archives, targets, n.log.metadata.Applied.Index)
		if next.Archives != nil {
			n.proposeMembership(raftpb.ConfChangeUpdateNode, 0, next, "", func(error) {})
		}
	}
}

// acknowledgedKey holds Node.acknowledged. It is only evidence of a loss, so no commit waits for it.
var acknowledgedKey = []byte("k")

func (n *Node) recordAcknowledged(position protocol.ArchivePosition) {
	if n.acknowledged.IsBefore(position) {
		n.acknowledged, n.isAcknowledgedStored = position, false
	}
}

func (n *Node) storeAcknowledged() {
	if n.tickCount%maintenanceTicks == 0 {
		n.recordVoters()
	}
	if !n.isAcknowledgedStored && n.tickCount%maintenanceTicks == 0 {
		n.isAcknowledgedStored = true
		n.log.syncDueTick = cmp.Or(n.log.syncDueTick, n.tickCount+evidenceSyncTicks)
		n.log.store.Update(false, func(transaction Transaction) {
			transaction.Set(acknowledgedKey, codec.Marshal(n.acknowledged))
		})
	}
	if n.log.syncDueTick == n.tickCount {
		n.log.update(true, func(Transaction) {})
	}
}

func (n *Node) hasCommittedEntry(position protocol.ArchivePosition) bool {
	return hasCommittedEntry(n.log.store, n.log.metadata, func() Membership { return n.log.membership }, position)
}

// hasCommittedEntry reports that a log contains an entry which was committed in some epoch. It is also true for an
// entry that a restore has given up, and for an epoch that is too old to judge.
func hasCommittedEntry(
	store kv.Reader, stored metadata, getMembership func() Membership, position protocol.ArchivePosition,
) bool {
	epoch := recovery.GetEpoch(position.Term)
	switch {
	case position.IsZero():
		return true
	case position.Lineage != stored.Lineage:
		return position.Lineage < stored.Lineage && recovery.IsGivenUp(getMembership().Restore, position)
	case position.Index > stored.Last.Index:
		return false
	case epoch > 0 && position.Term == stored.Last.Term:
		return true // One leader wrote both logs. This spares the read of a large entry.
	case position.Index >= stored.Compacted.Index:
		term := stored.Compacted.Term
		if position.Index > stored.Compacted.Index {
			term = binary.BigEndian.Uint64(store.Get(makeEntryKey(position.Index)))
		}
		// Only in epoch 0 can two logs have different entries of one term and index.
		return term == position.Term &&
			(epoch > 0 || !position.ConflictsWith(func(index uint64) uint64 { return readChecksum(store, index) }))
	case epoch == recovery.GetEpoch(stored.Applied.Term):
		return true
	}
	ends := getMembership().EpochEnds
	for _, end := range ends {
		if recovery.GetEpoch(end.Term) == epoch {
			return position.Term <= end.Term && position.Index <= end.Index
		}
	}
	return len(ends) == maxEpochEndCount && position.Term < ends[0].Term
}
