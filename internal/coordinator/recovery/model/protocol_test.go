package model

import (
	"fmt"
	"slices"
	"strings"
)

// mutation removes one rule from the protocol. The zero value removes none.
type mutation int

const (
	noMutation mutation = iota
	waiveArchives
	countEarlierEpoch
	ignorePromise
	useOneRound
	skipBarrier
	adoptLongestLog
	continueEpoch
	useOwnConfiguration
	overlapChanges
	changeBeforeFirstEntry
	countBlankDisks
	deleteBeforeCopy
	skipCoordinatorMajority
	skipWait
	countDeclaredNodes
	dropSilentArchives
	restoreAsSoleVoter
	restoreBesideDroppedCoordinators
	forgetVoterChanges
)

// waitPolicy says when an epoch change continues without silent voters, if neither tier has a recovered majority.
type waitPolicy int

const (
	// declareLost is the operator's word that most disks of one tier have answered intact. No node can verify that,
	// so the model reads it from the history variable isStale. A silent node timeout assumes the same.
	declareLost waitPolicy = iota
	// waitForever is the default. Its only assumption is that one tier always has a majority of intact disks.
	waitForever
)

// model holds the bounds of one search.
type model struct {
	// Without coordinators, they are arbitrary: none is fenced, and any may supply any earlier log.
	coordinatorCount, storageCount int
	// spareCount storage nodes start empty and without a vote.
	spareCount int
	// hasGrowth gives a vote at first to one node of each tier only, and lets changes only add voters. A disk then fails
	// only as hasRecordedVoters allows.
	hasGrowth bool
	// epochCount includes the initial epoch. The other epoch changes run concurrently, in any order.
	epochCount int

	maxCommandCount, maxChangeCount, maxRestartCount, maxPowerCutCount uint8
	// hasOldDisks lets a restart roll a disk back undetectably. Otherwise a disk is intact or empty.
	hasOldDisks bool
	// hasPeerCopies lets a candidate copy a newer log from any node before it asks for promises.
	hasPeerCopies bool
	// hasRestore lets epoch 2 begin by 'restore --force-quorum'. The dropped coordinators return with empty disks, or
	// with intact ones if keepsDroppedDisks.
	hasRestore, keepsDroppedDisks bool
	policy                        waitPolicy
	mutation                      mutation

	nodeCount, tierCount int
}

// step describes a transition for a trace.
type step struct {
	format                 string
	branchIndex, nodeIndex int
	log                    position
}

type visitor func(next state, description step)

func (m *model) getTier(nodeIndex int) int {
	if nodeIndex < m.storageCount+m.spareCount {
		return storageTier
	}
	return coordinatorTier
}

func (m *model) formatStep(description step) string {
	name := fmt.Sprintf("storage-%d", description.nodeIndex+1)
	if m.getTier(description.nodeIndex) == coordinatorTier {
		name = fmt.Sprintf("coordinator-%d", description.nodeIndex+1-m.storageCount-m.spareCount)
	}
	if !strings.Contains(description.format, "%") {
		return description.format
	}
	return fmt.Sprintf(description.format, description.branchIndex+1, name, description.log)
}

func (m *model) createInitialState() (s state) {
	m.nodeCount = m.storageCount + m.spareCount + m.coordinatorCount
	m.tierCount = 1 + min(m.coordinatorCount, 1)
	for index := range m.epochCount {
		s.branches[index].epoch = uint8(index + 1)
	}
	s.branches[0] = branch{epoch: 1, phase: phaseLeading, count: 1, quorumCounts: [2]uint8{1, 1}}
	for index := range m.nodeCount {
		isFounder := index < m.storageCount || m.getTier(index) == coordinatorTier
		if isFounder && (!m.hasGrowth || index == 0 || index == m.nodeCount-1) {
			s.nodes[index] = node{promise: 1, end: makePosition(0, 1), flags: isRecovered, voterBits: 1}
		} else {
			s.nodes[index] = node{flags: isBlank | isStale}
			s.nodes[index].barrierCounts[0] = 2
		}
	}
	return s
}

func (m *model) hasMajority(s *state, tier int, configuration uint8, isCounted func(*node) bool) bool {
	balance := 0
	for index := range m.nodeCount {
		if n := &s.nodes[index]; m.getTier(index) == tier && n.voterBits>>configuration&1 != 0 {
			if isCounted(n) {
				balance++
			} else {
				balance--
			}
		}
	}
	return balance > 0
}

// getAcknowledgedCount returns the entries of a branch that its leader may disclose.
func (m *model) getAcknowledgedCount(b *branch) uint8 {
	if m.mutation == waiveArchives {
		return b.quorumCounts[coordinatorTier]
	}
	return min(b.quorumCounts[storageTier], b.quorumCounts[coordinatorTier])
}

// visitSuccessors models crashes of leaders, partitions and lost messages as steps that are never taken.
func (m *model) visitSuccessors(s *state, visit visitor) {
	for index := range m.epochCount {
		switch {
		case s.branches[index].phase == phaseLeading:
			m.visitProposals(s, index, visit)
			m.visitCommit(s, index, visit)
			m.visitReplication(s, index, visit)
		case m.mutation == continueEpoch && index == m.epochCount-1:
			m.visitForks(s, index, visit)
		case m.hasGrowth && s.restartCount < m.maxRestartCount: // Other scenarios interleave the epoch change.
		default:
			m.visitEpochChange(s, index, visit)
		}
	}
	m.visitRestarts(s, visit)
	if m.hasGrowth {
		m.visitVoterRecords(s, visit)
	}
	if m.hasPeerCopies {
		m.visitPeerCopies(s, visit)
	}
}

// findVoterChange returns the last change of the voters in the log at p, or zero.
func (s *state) findVoterChange(p position) (change position) {
	for configuration := s.getConfiguration(p); p != 0 && s.getConfiguration(p) == configuration; p = s.getParent(p) {
		change = p
	}
	return change
}

// visitVoterRecords lets a coordinator record the last acknowledged change of the first epoch.
func (m *model) visitVoterRecords(s *state, visit visitor) {
	change := s.findVoterChange(makePosition(0, m.getAcknowledgedCount(&s.branches[0])))
	for index := m.storageCount + m.spareCount; index < m.nodeCount; index++ {
		if n := &s.nodes[index]; n.flags&isRecovered != 0 && n.voterChange != change && s.isPrefix(change, n.end) {
			next := *s
			next.nodes[index].voterChange = change
			visit(next, step{"%[2]s records the voters of %[3]v", 0, index, change})
		}
	}
}

// keepsAssumption reports that s is within the assumption of waitForever.
func (m *model) keepsAssumption(s *state) bool {
	var configuration uint8
	if m.hasGrowth {
		configuration = s.changeCount
	}
	isIntact := func(n *node) bool { return n.flags&isStale == 0 }
	return m.hasMajority(s, storageTier, configuration, isIntact) ||
		m.hasMajority(s, coordinatorTier, configuration, isIntact)
}

// hasRecordedVoters reports that the growth has ended, and that the node has recorded it if it is a coordinator.
func (m *model) hasRecordedVoters(s *state, nodeIndex int) bool {
	change := s.findVoterChange(s.getEnd(0))
	isRecorded := func(n node) bool { return n.voterChange == change }
	return s.changeCount == m.maxChangeCount && slices.ContainsFunc(s.nodes[:], isRecorded) &&
		(m.getTier(nodeIndex) == storageTier || isRecorded(s.nodes[nodeIndex]))
}

// lacksVoterChange reports that a coordinator which has answered records a change that log lacks.
func (m *model) lacksVoterChange(s *state, branchIndex int, log position) bool {
	return m.mutation != forgetVoterChanges && slices.ContainsFunc(s.nodes[:], func(n node) bool {
		return n.answers[branchIndex]&hasConfirmed != 0 && !s.isPrefix(n.voterChange, log)
	})
}

// hasFreeCommits reports that no modeled coordinators commit the entries of b.
func (m *model) hasFreeCommits(b *branch) bool {
	return m.tierCount == 1 || m.mutation == skipCoordinatorMajority && b.epoch > 1
}

func (m *model) visitCommit(s *state, branchIndex int, visit visitor) {
	if b := &s.branches[branchIndex]; m.hasFreeCommits(b) && b.getAppliedCount() < b.count {
		next := *s
		next.branches[branchIndex].quorumCounts[coordinatorTier]++
		m.advanceQuorums(&next, branchIndex)
		visit(
			next,
			step{"leader %[1]d applies %[3]v", branchIndex, 0, makePosition(branchIndex, b.getAppliedCount()+1)},
		)
	}
}

func (m *model) visitPeerCopies(s *state, visit visitor) {
	for index := range m.nodeCount {
		for sourceIndex := range m.nodeCount {
			isCandidate := m.tierCount == 1 || m.getTier(index) == coordinatorTier
			if end := s.nodes[sourceIndex].end; isCandidate && m.isNewer(s, end, s.nodes[index].end) {
				next := *s
				next.nodes[index].promise, next.nodes[index].end = max(s.nodes[index].promise, s.getEpoch(end)), end
				visit(next, step{"%[2]s copies log %[3]v from a peer", 0, index, end})
			}
		}
	}
}

func (m *model) visitEpochChange(s *state, branchIndex int, visit visitor) {
	b := &s.branches[branchIndex]
	for index := range m.nodeCount {
		n := &s.nodes[index]
		answer := n.answers[branchIndex]
		switch {
		case n.promise > b.epoch || answer&hasConfirmed != 0:
		case b.phase == phaseFirstRound && answer == 0:
			next := *s
			next.nodes[index].promise = b.epoch
			next.nodes[index].answers[branchIndex] = hasPromised
			if m.mutation == useOneRound {
				m.recordAnswer(&next, branchIndex, index)
			}
			visit(next, step{"%[2]s promises epoch %[1]d", branchIndex, index, 0})
		case b.phase == phaseSecondRound && answer == hasPromised:
			next := *s
			m.recordAnswer(&next, branchIndex, index)
			visit(next, step{"%[2]s confirms epoch %[1]d, with log %[3]v", branchIndex, index, n.end})
		}
	}
	if b.phase == phaseSecondRound || m.mutation == useOneRound {
		m.visitAdoptions(s, branchIndex, visit)
		return
	}
	for configuration := range s.changeCount + 1 {
		if m.hasAnswerQuorum(s, branchIndex, configuration, hasPromised) || m.mutation == countDeclaredNodes ||
			m.isRestore(branchIndex) && m.hasAnswerMajority(s, branchIndex, storageTier, configuration, hasPromised) {
			next := *s
			next.branches[branchIndex].phase = phaseSecondRound
			visit(next, step{"epoch %[1]d starts its second round", branchIndex, 0, 0})
			return
		}
	}
}

func (m *model) recordAnswer(s *state, branchIndex, nodeIndex int) {
	n, b := &s.nodes[nodeIndex], &s.branches[branchIndex]
	answer := uint8(hasConfirmed | isAdmitted)
	if n.flags&isBlank == 0 || m.mutation == countBlankDisks {
		answer |= hadData
	}
	if n.flags&isStale == 0 {
		answer |= wasIntact
	}
	if n.flags&isRecovered != 0 && m.hasOldDisks {
		answer |= wasRecovered
	}
	n.answers[branchIndex] = answer
	if m.isNewer(s, n.end, b.base) {
		b.base = n.end
	}
}

func (m *model) isNewer(s *state, first, second position) bool {
	if m.mutation == adoptLongestLog {
		return s.getLength(first) > s.getLength(second)
	}
	return s.getRank(first) > s.getRank(second)
}

func (m *model) hasAnswerMajority(s *state, branchIndex, tier int, configuration, bit uint8) bool {
	return m.hasMajority(s, tier, configuration, func(n *node) bool { return n.answers[branchIndex]&bit != 0 })
}

func (m *model) hasAnswerQuorum(s *state, branchIndex int, configuration, bit uint8) bool {
	return m.hasAnswerMajority(s, branchIndex, storageTier, configuration, bit) &&
		(m.tierCount == 1 || m.mutation == skipCoordinatorMajority ||
			m.hasAnswerMajority(s, branchIndex, coordinatorTier, configuration, bit))
}

func (m *model) hasMajorityInOneTier(s *state, branchIndex int, configuration, bit uint8) bool {
	return m.hasAnswerMajority(s, branchIndex, storageTier, configuration, bit) ||
		m.hasAnswerMajority(s, branchIndex, coordinatorTier, configuration, bit)
}

// hasAllEntries is the test of a candidate that has a quorum; see recovery.Candidate.findObstacle.
func (m *model) hasAllEntries(s *state, branchIndex int, configuration uint8) bool {
	switch {
	case !m.hasMajorityInOneTier(s, branchIndex, configuration, hadData):
		return false
	case !m.hasOldDisks || m.mutation == skipWait ||
		m.hasMajorityInOneTier(s, branchIndex, configuration, wasRecovered):
		return true
	case m.policy == declareLost:
		return m.hasMajorityInOneTier(s, branchIndex, configuration, wasIntact)
	}
	for index := range m.nodeCount {
		if n := &s.nodes[index]; n.voterBits>>configuration&1 != 0 && n.answers[branchIndex]&hasConfirmed == 0 {
			return false
		}
	}
	return true
}

func (m *model) canAdopt(s *state, branchIndex int, configuration uint8) bool {
	return m.mutation == countDeclaredNodes ||
		m.hasAnswerQuorum(s, branchIndex, configuration, hasConfirmed) && m.hasAllEntries(s, branchIndex, configuration)
}

func (m *model) isRestore(branchIndex int) bool { return m.hasRestore && branchIndex == 1 }

// visitRestores drops the votes of the silent and the blank coordinators. The leader then adds them again.
func (m *model) visitRestores(s *state, branchIndex int, visit visitor) {
	log := s.branches[branchIndex].base
	configuration := s.getConfiguration(log)
	if log == 0 || s.changeCount == m.maxChangeCount || !m.hasAllEntries(s, branchIndex, configuration) ||
		!m.hasAnswerMajority(s, branchIndex, storageTier, configuration, hasConfirmed) {
		return
	}
	for selfIndex := m.storageCount + m.spareCount; selfIndex < m.nodeCount; selfIndex++ {
		if s.nodes[selfIndex].answers[branchIndex]&isAdmitted == 0 {
			continue
		}
		next := *s
		next.changeCount++
		for index := range m.nodeCount {
			n := &next.nodes[index]
			isStorage, isSilent := m.getTier(index) == storageTier, n.answers[branchIndex]&hasConfirmed == 0
			keepsVote := n.answers[branchIndex]&hadData != 0 && m.mutation != restoreAsSoleVoter
			if isStorage {
				keepsVote = !isSilent || m.mutation != dropSilentArchives
			}
			if index == selfIndex || keepsVote && n.voterBits>>configuration&1 != 0 {
				n.voterBits |= 1 << next.changeCount
			} else if !isStorage && isSilent && !m.keepsDroppedDisks {
				m.restartNode(&next, index)
				n.promise, n.end, n.flags = 0, 0, isBlank|isStale
			}
		}
		m.startBranch(&next, branchIndex, log, next.changeCount)
		next.branches[branchIndex].configurations[1] = next.changeCount
		visit(next, step{"%[2]s restores log %[3]v as epoch %[1]d", branchIndex, selfIndex, log})
	}
}

func (m *model) visitAdoptions(s *state, branchIndex int, visit visitor) {
	if m.isRestore(branchIndex) {
		m.visitRestores(s, branchIndex, visit)
		return
	}
	b := &s.branches[branchIndex]
	visitAdoption := func(log position) {
		configuration := s.getConfiguration(log)
		if m.lacksVoterChange(s, branchIndex, log) || !m.canAdopt(s, branchIndex, configuration) &&
			(m.mutation != useOwnConfiguration || !m.canAdopt(s, branchIndex, 0)) {
			return
		}
		// Until the candidate has applied the log's last change, the earlier coordinators commit.
		appliedOptions := []uint8{configuration}
		if previous := s.getPreviousConfiguration(log, m.isRestore); m.tierCount == 2 && previous != configuration &&
			m.hasAnswerMajority(s, branchIndex, coordinatorTier, previous, hasConfirmed) {
			appliedOptions = append(appliedOptions, previous)
		}
		for _, applied := range appliedOptions {
			next := *s
			m.startBranch(&next, branchIndex, log, applied)
			visit(next, step{"epoch %[1]d adopts log %[3]v", branchIndex, 0, log})
		}
	}
	if b.base != 0 {
		visitAdoption(b.base)
	}
	// An unmodeled coordinator may supply a newer log of any earlier epoch.
	for index := 0; m.tierCount == 1 && index < branchIndex; index++ {
		for count := uint8(1); count <= s.branches[index].count; count++ {
			if log := makePosition(index, count); m.isNewer(s, log, b.base) {
				visitAdoption(log)
			}
		}
	}
}

func (m *model) startBranch(s *state, branchIndex int, base position, appliedConfiguration uint8) {
	b := &s.branches[branchIndex]
	b.phase, b.base, b.count = phaseLeading, base, 1
	b.configurations[0], b.configurations[1] = appliedConfiguration, s.getConfiguration(base)
	if m.hasFreeCommits(b) {
		b.quorumCounts[coordinatorTier] = 1
	}
	for index := range m.nodeCount {
		n := &s.nodes[index]
		n.answers[branchIndex] &= isAdmitted
		if n.flags&isRecovered != 0 {
			n.answers[branchIndex] = 0
		} else {
			n.barrierCounts[branchIndex] = 1
		}
	}
}

// visitForks lets coordinators with old disks form a Raft group again in epoch 1.
func (m *model) visitForks(s *state, branchIndex int, visit visitor) {
	for count := uint8(1); count < s.branches[0].count; count++ {
		next := *s
		next.branches[branchIndex].epoch = 1
		m.startBranch(&next, branchIndex, makePosition(0, count), 0)
		visit(
			next,
			step{"old disks continue epoch 1 after %[3]v, as log %[1]d", branchIndex, 0, makePosition(0, count)},
		)
	}
}

// visitProposals appends a command, which can also be a barrier, or changes one voter.
func (m *model) visitProposals(s *state, branchIndex int, visit visitor) {
	b := &s.branches[branchIndex]
	if b.count == maxEntryCount {
		return
	}
	configuration, log := b.configurations[b.count], makePosition(branchIndex, b.count+1)
	if s.commandCount < m.maxCommandCount {
		next := *s
		next.commandCount++
		next.branches[branchIndex].count++
		next.branches[branchIndex].configurations[b.count+1] = configuration
		// Without changes of voters, a later commit leads to no other outcome.
		if m.hasFreeCommits(b) && m.maxChangeCount == 0 {
			next.branches[branchIndex].quorumCounts[coordinatorTier]++
		}
		visit(next, step{"the leader appends command %[3]v", branchIndex, 0, log})
	}
	acknowledgedCount := m.getAcknowledgedCount(b)
	if s.changeCount == m.maxChangeCount || (m.hasRestore && branchIndex == 0) ||
		(acknowledgedCount == 0 && m.mutation != changeBeforeFirstEntry) ||
		(b.configurations[max(acknowledgedCount, 1)] != configuration && m.mutation != overlapChanges) {
		return
	}
	for changedIndex := range m.nodeCount {
		next := *s
		next.changeCount++
		voterCount := 0
		for index := range m.nodeCount {
			if n := &next.nodes[index]; (n.voterBits>>configuration&1 != 0) != (index == changedIndex) {
				n.voterBits |= 1 << next.changeCount
				if m.getTier(index) == m.getTier(changedIndex) {
					voterCount++
				}
			}
		}
		if voterCount > 0 && (!m.hasGrowth || branchIndex == 0 && s.nodes[changedIndex].voterBits == 0) {
			next.branches[branchIndex].count++
			next.branches[branchIndex].configurations[b.count+1] = next.changeCount
			visit(next, step{"the leader appends %[3]v, which adds or removes %[2]s", branchIndex, changedIndex, log})
		}
	}
}

// visitReplication gives a node the next entry or a snapshot, or truncates a suffix that the leader's log lacks.
func (m *model) visitReplication(s *state, branchIndex int, visit visitor) {
	b := &s.branches[branchIndex]
	for index := range m.nodeCount {
		n, leaderEnd := &s.nodes[index], s.getEnd(branchIndex)
		if m.getTier(index) == storageTier {
			if b.getAppliedCount() == 0 {
				continue
			}
			leaderEnd = makePosition(branchIndex, b.getAppliedCount())
		}
		isPrefix := s.isPrefix(n.end, leaderEnd)
		if (n.promise > b.epoch && m.mutation != ignorePromise) || (!isPrefix && s.getEpoch(n.end) >= b.epoch) {
			continue
		}
		visitEnd := func(end position) {
			next := *s
			next.nodes[index].promise, next.nodes[index].end = max(n.promise, b.epoch), end
			m.recordSync(&next, branchIndex, index)
			visit(next, step{"%[2]s syncs log %[3]v from leader %[1]d", branchIndex, index, end})
		}
		for log := leaderEnd; log != 0; log = s.getParent(log) {
			if s.isPrefix(log, n.end) {
				visitEnd(log)
				break
			}
			if isPrefix || log.getBranchIndex() == branchIndex {
				visitEnd(log)
			}
		}
		if !isPrefix && m.mutation == deleteBeforeCopy {
			visitEnd(0)
		}
	}
}

// recordSync lets a restarted node count after a barrier. The leader keeps a sync report after the node's
// restart, like a delayed message.
func (m *model) recordSync(s *state, branchIndex, nodeIndex int) {
	n, b := &s.nodes[nodeIndex], &s.branches[branchIndex]
	if m.mutation == countEarlierEpoch && b.base != 0 &&
		m.hasMajority(s, storageTier, s.getConfiguration(b.base), func(other *node) bool {
			return other.promise == b.epoch && s.isPrefix(b.base, other.end)
		}) {
		b.isBaseAcknowledged = true
	}
	if n.end == 0 || n.end.getBranchIndex() != branchIndex {
		return
	}
	count, barrierCount, tier := n.end.getCount(), n.barrierCounts[branchIndex], m.getTier(nodeIndex)
	if n.flags&isRecovered == 0 {
		hasPassedBarrier := min(count, b.quorumCounts[tier]) >= barrierCount
		if !hasPassedBarrier && n.answers[branchIndex]&isAdmitted == 0 && m.mutation != skipBarrier {
			return
		}
		n.flags, n.barrierCounts = isRecovered, [maxBranchCount]uint8{}
		for index := range m.epochCount {
			if s.branches[index].phase == phaseLeading {
				n.answers[index] = 0
			}
		}
	}
	if count > b.quorumCounts[tier] {
		n.syncedCounts[branchIndex] = max(n.syncedCounts[branchIndex], count)
		m.advanceQuorums(s, branchIndex)
	}
}

func (m *model) advanceQuorums(s *state, branchIndex int) {
	b := &s.branches[branchIndex]
	// Raft can commit past a change by the earlier voters, before it applies that.
	for previous := ([2]uint8{}); ; previous = b.quorumCounts {
		for tier := m.tierCount - 1; tier >= 0; tier-- {
			configuration := b.configurations[b.getAppliedCount()]
			hasSyncedNext := func(n *node) bool { return n.syncedCounts[branchIndex] > b.quorumCounts[tier] }
			for m.hasMajority(s, tier, configuration, hasSyncedNext) {
				b.quorumCounts[tier]++
			}
		}
		if previous == b.quorumCounts {
			break
		}
	}
	for index := range m.nodeCount {
		if count := &s.nodes[index].syncedCounts[branchIndex]; *count <= b.quorumCounts[m.getTier(index)] {
			*count = 0
		}
	}
}

func (m *model) restartNode(s *state, nodeIndex int) {
	n := &s.nodes[nodeIndex]
	n.flags &^= isRecovered
	for index := range m.epochCount {
		n.answers[index] &^= hasPromised | isAdmitted
		if s.branches[index].phase == phaseLeading {
			n.barrierCounts[index] = s.branches[index].count + 1
		}
	}
}

func (m *model) visitRestarts(s *state, visit visitor) {
	if s.powerCutCount < m.maxPowerCutCount {
		next := *s
		next.powerCutCount++
		for index := range m.nodeCount {
			m.restartNode(&next, index)
		}
		visit(next, step{"every node restarts", 0, 0, 0})
	}
	for index := 0; index < m.nodeCount && s.restartCount < m.maxRestartCount; index++ {
		restarted, old := *s, &s.nodes[index]
		restarted.restartCount++
		m.restartNode(&restarted, index)
		visitDisk := func(promise uint8, end position, flags uint8, format string) {
			next := restarted
			next.nodes[index].promise, next.nodes[index].end, next.nodes[index].flags = promise, end, flags
			if (m.policy != waitForever || m.keepsAssumption(&next)) &&
				(!m.hasGrowth || m.hasRecordedVoters(s, index)) {
				visit(next, step{format, int(promise) - 1, index, end})
			}
		}
		visitDisk(old.promise, old.end, old.flags&^isRecovered, "%[2]s restarts")
		visitDisk(0, 0, isBlank|isStale, "%[2]s restarts with an empty disk")
		for branchIndex := 0; m.hasOldDisks && branchIndex < m.epochCount; branchIndex++ {
			for count := uint8(1); count <= s.branches[branchIndex].count; count++ {
				end := makePosition(branchIndex, count)
				for promise := s.getEpoch(end); promise <= old.promise && s.getRank(end) <= s.getRank(old.end); promise++ {
					if promise != old.promise || end != old.end {
						visitDisk(promise, end, isStale, "%[2]s restarts with an old disk: promise %[1]d, log %[3]v")
					}
				}
			}
		}
	}
}

// findViolation returns "" if s keeps the invariants. A mutation must cause a violation that a client can observe.
func (m *model) findViolation(s *state) string {
	for earlierIndex := range m.epochCount {
		earlier := &s.branches[earlierIndex]
		count := m.getAcknowledgedCount(earlier)
		acknowledged := makePosition(earlierIndex, count)
		if count == 0 && earlier.isBaseAcknowledged {
			acknowledged = earlier.base
		} else if count == 0 {
			continue
		}
		for laterIndex := range m.epochCount {
			later := &s.branches[laterIndex]
			isServing := m.getAcknowledgedCount(later) > 0
			if later.phase != phaseLeading || later.epoch <= earlier.epoch || (!isServing && m.mutation != noMutation) {
				continue
			}
			if !s.isPrefix(acknowledged, later.base) {
				return fmt.Sprintf("epoch %d lacks the acknowledged entry %v", later.epoch, acknowledged)
			}
			isFollower := func(n *node) bool { return n.flags&isRecovered != 0 && n.promise == earlier.epoch }
			// A forced quorum does not fence coordinators that still run.
			if isServing && count == earlier.count && !m.keepsDroppedDisks &&
				m.hasMajority(s, coordinatorTier, earlier.configurations[count], isFollower) {
				return fmt.Sprintf("epoch %d confirms a read while epoch %d serves", earlier.epoch, later.epoch)
			}
		}
	}
	return ""
}
