package recovery

import (
	"maps"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// pollingTicks exceeds a long poll, of which a running storage node always has one open.
	pollingTicks = 150
	// syncRequestTicks is the time after which another storage node is asked to sync.
	syncRequestTicks = 3
	// additionTicks is how long a running node keeps its vote for a replacement that has not recovered.
	additionTicks = 250
	// MaxBarrierTicks is how long a barrier of either tier waits for a recovered voter that does not sync it, once a
	// majority could continue without that voter in a new epoch.
	MaxBarrierTicks = 150
)

// Tracker is the leader's record of the archives during one term. It decides what is acknowledged, which storage
// nodes have recovered, and which of them vote. It is safe for concurrent use.
type Tracker struct {
	// first is the first entry of the term. As in Raft, an earlier one is acknowledged only together with it.
	first protocol.ArchivePosition
	// admitted lists the incarnations that took part in the epoch change.
	admitted       []uint64
	onAcknowledged func(protocol.ArchivePosition)

	mutex sync.Mutex
	// voterSets holds the sets of which an entry needs a majority: one, or two during a migration in epoch 0.
	voterSets         [][]string
	followers         map[string]*follower
	acknowledgedIndex uint64
	tickCount         int
	isSuperseded      bool
	isClosed          bool
	// witnesses names the nodes that know of an acknowledged entry which the log lacks.
	witnesses map[string]bool
	// syncRequests holds the tick of each unanswered request for a sync.
	syncRequests map[string]int
	pending      pendingChange
	// stalledTicks counts the successive ticks in which isBarrierStalled has held.
	stalledTicks int
}

// pendingChange holds the applied index and the tick at which the leader first saw targets with the present voters.
type pendingChange struct {
	targets []protocol.Node
	index   uint64
	tick    int
}

type follower struct {
	incarnation uint64
	isRecovered bool
	// countedIndex is the last index that a recovered incarnation has synced.
	countedIndex uint64
	// writtenIndex is the end of the archive in the last poll, or zero if the node cannot sync it.
	writtenIndex uint64
	// syncedIndex is the part of that which is synced, even if the node has not recovered.
	syncedIndex uint64
	// barrierIndex is that of an entry which was proposed after the leader heard the incarnation, or zero.
	barrierIndex uint64
	hasProposal  bool
	pollTick     int
}

// NewTracker returns the tracker of the term that begins with first. onAcknowledged must not block or call it.
func NewTracker(
	first protocol.ArchivePosition, admitted []uint64, onAcknowledged func(protocol.ArchivePosition),
) *Tracker {
	return &Tracker{
		first: first, admitted: admitted, onAcknowledged: onAcknowledged,
		followers: map[string]*follower{}, witnesses: map[string]bool{}, syncRequests: map[string]int{},
	}
}

func (t *Tracker) getEpoch() uint64 { return GetEpoch(t.first.Term) }

// SetVoters replaces the voters.
func (t *Tracker) SetVoters(voterSets ...[]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.voterSets, t.pending = voterSets, pendingChange{}
	t.advanceAcknowledged()
}

// Close ends the term. It must precede any change of the log by another leader.
func (t *Tracker) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
}

// Tick advances the timers by one tick.
func (t *Tracker) Tick() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tickCount++
	if t.stalledTicks++; !t.isBarrierStalled() {
		t.stalledTicks = 0
	}
	maps.DeleteFunc(t.syncRequests, func(_ string, tick int) bool { return t.tickCount-tick >= syncRequestTicks })
}

// CheckNode compares a node of either tier with the leader, and reports whether it may follow. isLogComplete is
// false if the log lacks acknowledged, the last entry that the node knows to be acknowledged.
func (t *Tracker) CheckNode(
	name string,
	promise uint64,
	acknowledged protocol.ArchivePosition,
	isLogComplete bool,
) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isFromLaterTerm := acknowledged.Lineage > t.first.Lineage ||
		acknowledged.Lineage == t.first.Lineage && acknowledged.Term > t.first.Term
	if promise > t.getEpoch() || acknowledged.Lineage > t.first.Lineage {
		t.isSuperseded = true
	}
	delete(t.witnesses, name)
	if !isLogComplete && !isFromLaterTerm {
		t.witnesses[name] = true
	}
	return promise <= t.getEpoch() && isLogComplete && !t.isClosed
}

// SetWitness is CheckNode for a storage node that the log does not list, and that therefore cannot poll.
func (t *Tracker) SetWitness(name string, isWitness bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.witnesses[name] = isWitness; !isWitness {
		delete(t.witnesses, name)
	}
}

// GetWitness names a node that knows of an acknowledged entry which the log lacks, or returns "".
func (t *Tracker) GetWitness() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.witnesses) == 0 {
		return ""
	}
	return slices.Min(slices.Collect(maps.Keys(t.witnesses)))
}

// RecordPoll counts a poll that has passed CheckNode. isContinued reports that the log contains the archive and
// holds the entries after it.
func (t *Tracker) RecordPoll(name string, request protocol.ArchiveRequest, isContinued bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.syncRequests, name)
	current := t.followers[name]
	if current == nil || current.incarnation != request.Incarnation {
		next := &follower{incarnation: request.Incarnation}
		if current != nil {
			next.countedIndex = current.countedIndex
		}
		current, t.followers[name] = next, next
	}
	current.pollTick, current.writtenIndex, current.syncedIndex = t.tickCount, 0, 0
	if isContinued && request.SyncedIndex > 0 {
		current.writtenIndex, current.syncedIndex = request.Archive.Index, request.SyncedIndex
	}
	current.isRecovered = request.IsRecovered || t.getEpoch() == 0
	if isContinued && current.isRecovered && request.SyncedIndex >= t.first.Index {
		current.countedIndex = max(current.countedIndex, request.SyncedIndex)
		t.advanceAcknowledged()
	}
}

func (t *Tracker) advanceAcknowledged() {
	if t.isClosed || len(t.witnesses) > 0 || len(t.voterSets) == 0 {
		return
	}
	acknowledgedIndex := ^uint64(0)
	for _, voters := range t.voterSets {
		indexes := make([]uint64, max(len(voters), 1))
		for position, name := range voters {
			if voter := t.followers[name]; voter != nil {
				indexes[position] = voter.countedIndex
			}
		}
		slices.Sort(indexes)
		acknowledgedIndex = min(acknowledgedIndex, indexes[(len(indexes)-1)/2])
	}
	if acknowledgedIndex > t.acknowledgedIndex {
		t.acknowledgedIndex = acknowledgedIndex
		t.onAcknowledged(t.getAcknowledged())
	}
}

func (t *Tracker) getAcknowledged() protocol.ArchivePosition {
	if t.acknowledgedIndex == 0 {
		return protocol.ArchivePosition{}
	}
	return protocol.ArchivePosition{Lineage: t.first.Lineage, Term: t.first.Term, Index: t.acknowledgedIndex}
}

// GetAcknowledged returns the last acknowledged entry of the term, or the zero value.
func (t *Tracker) GetAcknowledged() protocol.ArchivePosition {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getAcknowledged()
}

// getRecoveryIndex returns the index that an unrecovered node must sync, or zero until its barrier is acknowledged.
func (t *Tracker) getRecoveryIndex(node *follower) uint64 {
	switch {
	case slices.Contains(t.admitted, node.incarnation):
		return t.first.Index
	case node.barrierIndex <= t.acknowledgedIndex:
		return node.barrierIndex
	}
	return 0
}

// MakeResponse answers a poll after RecordPoll. hasFrame reports that the response will carry entries.
func (t *Tracker) MakeResponse(
	name string,
	request protocol.ArchiveRequest,
	isContinued, hasFrame bool,
) protocol.ArchiveResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	response := protocol.ArchiveResponse{Epoch: t.getEpoch(), Acknowledged: t.getAcknowledged()}
	node := t.followers[name]
	if node.incarnation != request.Incarnation || !isContinued || request.SyncedIndex == 0 {
		return response
	}
	if !node.isRecovered {
		recoveryIndex := t.getRecoveryIndex(node)
		response.IsRecovered = recoveryIndex > 0 && request.SyncedIndex >= recoveryIndex
		response.NeedsSync = hasFrame || response.IsRecovered || request.Archive.Index > request.SyncedIndex
		return response
	}
	// One node more than a majority syncs at once, which hides a slow one.
	maxRequestCount, isVoter := 1, false
	for _, voters := range t.voterSets {
		maxRequestCount += len(voters)/2 + 1
		isVoter = isVoter || slices.Contains(voters, name)
	}
	if len(t.voterSets) == 1 {
		response.SpareCount = max(0, len(t.voterSets[0])-maxRequestCount)
	}
	if isVoter && (hasFrame || request.Archive.Index > max(request.SyncedIndex, t.acknowledgedIndex)) &&
		len(t.syncRequests) < maxRequestCount {
		response.NeedsSync, t.syncRequests[name] = true, t.tickCount
	}
	return response
}

// StartBarrier returns nil unless a restarted node needs a barrier. The leader must then propose an entry, and call
// finish with an index that is not below that entry's, or with zero if the proposal has failed.
func (t *Tracker) StartBarrier() (finish func(index uint64)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var waiting []*follower
	for _, node := range t.followers {
		if !node.isRecovered && !node.hasProposal && node.incarnation != 0 && t.getRecoveryIndex(node) == 0 {
			node.hasProposal = true
			waiting = append(waiting, node)
		}
	}
	if waiting == nil {
		return nil
	}
	return func(index uint64) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, node := range waiting {
			node.barrierIndex, node.hasProposal = index, index > 0
		}
	}
}

func (t *Tracker) isPolling(name string) bool {
	node := t.followers[name]
	return node != nil && t.tickCount-node.pollTick < pollingTicks
}

func (t *Tracker) isCounted(name string) bool {
	return t.isPolling(name) && t.followers[name].isRecovered
}

// ListUncountedVoters names the voters that are silent or have not recovered.
func (t *Tracker) ListUncountedVoters() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.voterSets...)))), t.isCounted)
}

// ListIdleVoters also names the voters whose last poll showed that they cannot sync the leader's entries.
func (t *Tracker) ListIdleVoters() (voters, idleVoters []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	voters = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.voterSets...))))
	return voters, slices.DeleteFunc(slices.Clone(voters), func(name string) bool {
		return t.isCounted(name) && t.followers[name].writtenIndex > 0
	})
}

// HasPollingMajority reports that most voters reach the leader.
func (t *Tracker) HasPollingMajority() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return isMajority(t.voterSets[0], t.isPolling)
}

// isBarrierStalled reports that most voters have synced a voter's barrier, but too few of those have recovered to
// acknowledge it. The others may poll with a full disk, or from far behind.
func (t *Tracker) isBarrierStalled() bool {
	if len(t.voterSets) == 0 || len(t.witnesses) > 0 {
		return false
	}
	return slices.ContainsFunc(t.voterSets[0], func(waitingName string) bool {
		waiting := t.followers[waitingName]
		return t.isPolling(waitingName) && waiting.barrierIndex > t.acknowledgedIndex &&
			isMajority(t.voterSets[0], func(name string) bool {
				return t.isPolling(name) && t.followers[name].syncedIndex >= waiting.barrierIndex
			})
	})
}

// NeedsEpochChange reports that a node has promised a later epoch, or that the running voters are a majority, but
// too few of them have recovered and still sync for a barrier.
func (t *Tracker) NeedsEpochChange() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	canCount := func(name string) bool {
		return t.isCounted(name) || t.isPolling(name) && t.getRecoveryIndex(t.followers[name]) > 0
	}
	isRestarted := func(name string) bool {
		return canCount(name) || t.isPolling(name) && t.followers[name].incarnation != 0
	}
	return t.isSuperseded || t.stalledTicks >= MaxBarrierTicks ||
		isMajority(t.voterSets[0], isRestarted) && !isMajority(t.voterSets[0], canCount)
}

// FindNextVoters returns voters with one change toward targets, or nil if none is possible. A node gets a vote once it
// has recovered. A majority of the new voters must have copied the request for the change, because a node that has
// just failed still looks like one in a long poll, and no later change could undo a set without a majority.
func (t *Tracker) FindNextVoters(voters, targets []protocol.Node, appliedIndex uint64) []protocol.Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !slices.Equal(t.pending.targets, targets) {
		t.pending = pendingChange{targets, appliedIndex, t.tickCount}
	}
	isCurrent := func(name string) bool { return t.isCounted(name) && t.followers[name].writtenIndex >= t.pending.index }
	var additions, silentRemovals, removals [][]protocol.Node
	isAdditionPending := false
	for _, node := range targets {
		if !slices.Contains(protocol.ListNames(voters), node.Name) {
			isAdditionPending = t.tickCount-t.pending.tick < additionTicks
			if isCurrent(node.Name) {
				additions = append(additions, append(slices.Clone(voters), node))
			}
		}
	}
	for index, node := range voters {
		option := slices.Delete(slices.Clone(voters), index, index+1)
		switch {
		case slices.Contains(protocol.ListNames(targets), node.Name):
		case !isCurrent(node.Name):
			silentRemovals = append(silentRemovals, option)
		case !isAdditionPending:
			removals = append(removals, option)
		}
	}
	for _, option := range slices.Concat(additions, silentRemovals, removals) {
		if isMajority(protocol.ListNames(option), isCurrent) {
			return option
		}
	}
	return nil
}
