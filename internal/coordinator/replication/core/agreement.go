package core

import (
	"fmt"

	"cirrus.example/cirrus/internal/base/kv"
)

// Raft gives every replica the same commands, but not the same code. So replicas compare the hash
// of their state after each entry. An index is agreed at a replica once a majority of the voters
// have computed the same hash for it as that replica. Any two majorities intersect, so two
// different states are never both agreed at one index. The driver signs and acknowledges only
// agreed states, and stops a replica whose state cannot become agreed.
//
// Followers report their hashes to the leader, which counts them and announces its agreed hash.

// StateReport is the hash of the state after the entry at Index.
type StateReport struct {
	_           struct{} `cbor:",toarray"`
	Index, Hash uint64
}

// agreement is valid while Raft runs.
type agreement struct {
	// hashes holds the consecutive states from firstIndex through the applied one.
	hashes     []uint64
	firstIndex uint64
	agreed     StateReport
	// announced is a leader's agreed state that this replica has not applied yet.
	announced StateReport
	// reportedIndex is the last index that this replica sent to a leader.
	reportedIndex uint64
	// matchIndexes and isDifferent hold, by name, what the peers' last reports have shown.
	matchIndexes map[string]uint64
	isDifferent  map[string]bool
	// earlyReports holds, by name, the reports of states that this leader has yet to apply. A follower that is always
	// ahead would otherwise never count.
	earlyReports map[string][]StateReport
}

// GetAppliedIndex returns the index of the last entry whose writes a view of a Store shows.
func GetAppliedIndex(store kv.Reader) uint64 {
	stored, err := readMetadata(store)
	assertNoError(err)
	return stored.Applied.Index
}

// GetAppliedIndex returns the index of the last entry that the node has applied. Callbacks may call it.
func (n *Node) GetAppliedIndex() uint64 { return n.log.metadata.Applied.Index }

// GetDivergence returns an error once this replica's state is known to differ from that of a
// majority. The driver must stop it.
func (n *Node) GetDivergence() error { return n.divergence }

func (n *Node) resetAgreement() {
	n.agreement = agreement{
		firstIndex:   n.log.metadata.Applied.Index,
		matchIndexes: map[string]uint64{}, isDifferent: map[string]bool{},
		earlyReports: map[string][]StateReport{},
	}
	n.notifyAgreed()
	n.recordStateHash(NewStateReader(n.log.store))
	n.advanceAgreement()
}

// recordStateHash must be called after each applied entry.
func (n *Node) recordStateHash(state kv.Reader) {
	if n.raft == nil {
		return
	}
	var hash uint64
	if n.config.Machine.GetStateHash != nil {
		hash = n.config.Machine.GetStateHash(state)
	}
	n.agreement.hashes = append(n.agreement.hashes, hash)
}

func (a *agreement) getApplied() StateReport {
	return StateReport{Index: a.firstIndex + uint64(len(a.hashes)) - 1, Hash: a.hashes[len(a.hashes)-1]}
}

// compareReport returns whether this replica has the hash for the index of report, and if it is equal.
func (a *agreement) compareReport(report StateReport) (isKnown, isEqual bool) {
	if report.Hash == 0 || report.Index < a.firstIndex || report.Index > a.getApplied().Index {
		return false, false
	}
	return true, a.hashes[report.Index-a.firstIndex] == report.Hash
}

// addStateReports attaches the hashes to a message that this replica sends while Raft runs.
func (n *Node) addStateReports(message *Message) *Message {
	if applied := n.agreement.getApplied(); applied.Hash != 0 {
		message.Applied = applied
		message.Agreed = n.agreement.agreed
	}
	// A message of a leader may leave after its leadership has ended.
	if isLeaderMessage(message.Raft) {
		if n.isServing() {
			n.recordAcknowledged(n.leadership.archives.GetAcknowledged())
		}
		message.Acknowledged, message.NeedsSyncs = &Position{}, n.needsSyncs()
		if n.acknowledged.Lineage == n.log.metadata.Lineage {
			message.Acknowledged = &Position{Term: n.acknowledged.Term, Index: n.acknowledged.Index}
		}
	}
	return message
}

// reportState spares the leader from waiting for the next heartbeat response.
func (n *Node) reportState() {
	applied := n.agreement.getApplied()
	leader := n.getLeader()
	if applied.Hash != 0 && applied.Index > n.agreement.reportedIndex && leader.Name != "" && n.leadership == nil {
		n.agreement.reportedIndex = applied.Index
		n.sendMessage(leader, n.addStateReports(&Message{}))
	}
}

func (n *Node) receiveStateReports(message *Message) {
	a := &n.agreement
	report, early := message.Applied, a.earlyReports[message.From.Name]
	if n.leadership != nil && report.Index > a.getApplied().Index && report.Index <= n.log.metadata.Last.Index &&
		(len(early) == 0 || early[len(early)-1].Index < report.Index) {
		a.earlyReports[message.From.Name] = append(early, report)
	}
	a.countReport(message.From.Name, report)
	// A replica that lags keeps the earlier announcement, or it might never reach one.
	if a.announced.Index <= a.getApplied().Index && message.Agreed.Index > a.agreed.Index {
		a.announced = message.Agreed
	}
	n.advanceAgreement()
}

func (a *agreement) countReport(name string, report StateReport) {
	if isKnown, isEqual := a.compareReport(report); isKnown {
		a.isDifferent[name] = !isEqual
		if isEqual {
			a.matchIndexes[name] = max(a.matchIndexes[name], report.Index)
		}
	}
}

func (a *agreement) countEarlyReports() {
	for name, reports := range a.earlyReports {
		for ; len(reports) > 0 && reports[0].Index <= a.getApplied().Index; reports = reports[1:] {
			a.countReport(name, reports[0])
		}
		a.earlyReports[name] = reports
	}
}

func (n *Node) advanceAgreement() {
	if n.raft == nil || n.divergence != nil {
		return
	}
	a := &n.agreement
	a.countEarlyReports()
	self := n.config.Self.Name
	applied := a.getApplied()
	isKnown, isEqual := a.compareReport(a.announced)
	canAgree := n.log.membership.hasQuorum(func(name string) bool { return !a.isDifferent[name] })
	if (isKnown && !isEqual) || (!canAgree && len(n.log.membership.Members) > 0) {
		n.divergence = fmt.Errorf(
			"the ledger of %s differs from that of the other coordinators, at or before log index %d; "+
				"check that it runs the same release, move its data directory elsewhere, "+
				"and start it again to copy theirs",
			self,
			applied.Index,
		)
		return
	}
	index := a.agreed.Index
	if isEqual {
		index = max(index, a.announced.Index)
	}
	if applied.Hash == 0 {
		index = applied.Index
	}
	a.matchIndexes[self] = applied.Index
	for _, candidate := range a.matchIndexes {
		if candidate > index &&
			n.log.membership.hasQuorum(func(name string) bool { return a.matchIndexes[name] >= candidate }) {
			index = candidate
		}
	}
	if index > a.agreed.Index {
		a.hashes = a.hashes[index-a.firstIndex:]
		a.firstIndex = index
		a.agreed = StateReport{Index: index, Hash: a.hashes[0]}
		n.notifyAgreed()
	}
}

func (n *Node) notifyAgreed() {
	if n.config.OnAgreed != nil {
		n.config.OnAgreed(n.agreement.agreed.Index)
	}
}
