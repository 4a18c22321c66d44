package core

import (
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
)

// No log replaces one for which there is evidence of an acknowledged entry that it lacks, whatever the order of their
// epochs and lineages. Only a restore to a new pool ID gives up such entries; see recovery.IsGivenUp. A coordinator
// applies the rule in checkReplacement, and a leader applies it to each node that it admits.

var errLacksEvidence = errors.New("the newer log lacks an acknowledged entry")

// describeNotGivenUp explains why the named node cannot follow a restore. logKind is "archive" or "ledger".
func describeNotGivenUp(logKind, name string) string {
	return fmt.Sprintf("the %s holds changes that the last restore has not given up; "+
		"to give them up, move the data directory of %s elsewhere", logKind, name)
}

// VoterRecord is an acknowledged position at which the log had Voters, of both tiers. It is kept outside Store. A log
// from before it would count answers by voters that may since have become a minority.
type VoterRecord struct {
	Voters       []string
	Acknowledged protocol.ArchivePosition
}

// checkReplacement decides whether the log of source may replace this node's. One that lacks Node.acknowledged may only
// extend it.
func (n *Node) checkReplacement(source protocol.Node, lacksAcknowledged, lacksLast bool) error {
	if !lacksAcknowledged || !lacksLast {
		return nil
	}
	n.config.Logger.Error("refusing a newer log that lacks an acknowledged entry",
		"source", source.Name, "acknowledged", n.acknowledged)
	if n.candidate != nil {
		n.candidate.RecordRefusal(source.Name)
	}
	return errLacksEvidence
}

// adoptEvidence keeps what another node knows about this node's log, whose own record may be late.
func (n *Node) adoptEvidence(position protocol.ArchivePosition) {
	if position.Lineage == n.log.metadata.Lineage && recovery.GetEpoch(position.Term) > 0 &&
		n.acknowledged.IsBefore(position) && n.hasCommittedEntry(position) {
		n.recordAcknowledged(position)
	}
}

// isComplete reports that the log contains position, or follows a restore from its lineage. Evidence from before a
// restore stops nothing, although it may keep its holder from following.
func (n *Node) isComplete(position protocol.ArchivePosition) bool {
	return position.Lineage < n.log.metadata.Lineage || n.hasCommittedEntry(position)
}

// getUnacknowledgedRestore returns the restore that began the log's lineage, until an entry of that is known to be
// acknowledged.
func (n *Node) getUnacknowledgedRestore() *protocol.RestoreRecord {
	if n.acknowledged.Lineage == n.log.metadata.Lineage {
		return nil
	}
	return n.log.membership.Restore
}

// isRestoreReplacedBy reports that the log is an unacknowledged restore, and next of another lineage. The candidate or a
// leader has then found that the restore has lapsed or is outranked.
func (n *Node) isRestoreReplacedBy(next protocol.ArchivePosition) bool {
	return n.getUnacknowledgedRestore() != nil && next.Lineage != n.log.metadata.Lineage
}

// recordVoters saves a VoterRecord once a change of the voters is acknowledged.
func (n *Node) recordVoters() {
	membership, saved := n.log.membership, n.config.VoterRecord
	voters := slices.Concat(membership.listVoters(), protocol.ListNames(membership.Archives))
	applied := n.log.metadata.Applied.withLineage(n.log.metadata.Lineage)
	switch {
	case n.raft == nil || n.acknowledged.Lineage != applied.Lineage || membership.Archives == nil:
		n.pendingVoters = VoterRecord{}
	case !slices.Equal(voters, n.pendingVoters.Voters):
		n.pendingVoters = VoterRecord{voters, applied}
	case n.pendingVoters.Acknowledged.IsZero() || n.acknowledged.IsBefore(n.pendingVoters.Acknowledged):
	default:
		// A record that the log lacks is from a history which the node has left.
		if !slices.Equal(voters, saved.Voters) || saved.Acknowledged.Lineage != applied.Lineage ||
			!n.hasCommittedEntry(saved.Acknowledged) {
			n.config.VoterRecord = n.pendingVoters
			n.config.SaveVoterRecord(n.pendingVoters)
		}
		n.pendingVoters.Acknowledged = protocol.ArchivePosition{}
	}
}
