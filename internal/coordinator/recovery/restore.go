package recovery

import (
	"maps"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// A restore to a new pool ID is the only step that gives up acknowledged entries, and it decides that offline. The
// earlier history may serve again before the restored coordinator starts. It then needs a later epoch than any that
// the restore has seen, which is how nodes recognize that without a clock.

// IsGivenUp reports that a log which follows restore may replace one of another lineage that holds position, a committed
// entry. restore is nil if a release before 0.8.0 made it. Nothing fences a log of epoch 0, which may be another
// alliance's.
func IsGivenUp(restore *protocol.RestoreRecord, position protocol.ArchivePosition) bool {
	return restore == nil || position.Lineage < restore.MinLineage ||
		GetEpoch(position.Term) <= restore.LastEpochs[position.Lineage]
}

// NewRestoreRecord describes a restore that adopts the log which ends at end, and follows earlier. reports holds the
// promises. voters names the archives of that log, and nextVoters those of the new pool.
func NewRestoreRecord(
	end protocol.ArchivePosition, earlier *protocol.RestoreRecord, reports Reports, voters, nextVoters []string,
) *protocol.RestoreRecord {
	record := &protocol.RestoreRecord{
		Base: end, LastEpochs: map[uint64]uint64{}, MinLineage: end.Lineage, IsFencing: isFencing(voters, nextVoters),
	}
	if earlier != nil {
		record.LastEpochs, record.MinLineage = maps.Clone(earlier.LastEpochs), earlier.MinLineage
	}
	if reports.IsUnusedRestore(protocol.LogReport{End: end, Restore: earlier}) {
		record.Base, record.IsFencing = earlier.Base, earlier.IsFencing && slices.Equal(voters, nextVoters)
	}
	seen := []protocol.ArchivePosition{end}
	for _, report := range reports {
		seen = append(seen, report.End, report.Acknowledged)
	}
	for _, position := range seen {
		record.LastEpochs[position.Lineage] = max(record.LastEpochs[position.Lineage], GetEpoch(position.Term))
	}
	return record
}

// ConfirmRestore returns the record that replaces restore, which IsFencing, once an entry is acknowledged. The earlier
// history has then not served since the restore, and no longer can.
func ConfirmRestore(restore protocol.RestoreRecord) *protocol.RestoreRecord {
	restore.IsFencing, restore.LastEpochs = false, maps.Clone(restore.LastEpochs)
	restore.LastEpochs[restore.Base.Lineage] = GetEpoch(math.MaxUint64)
	return &restore
}

// isFencing reports that every majority of next meets every majority of previous.
func isFencing(previous, next []string) bool {
	common := slices.DeleteFunc(slices.Clone(next), func(name string) bool { return !slices.Contains(previous, name) })
	// The sum counts the nodes that the two majorities may exclude.
	return len(common) > (len(previous)-1)/2+(len(next)-1)/2
}

// IsUnusedRestore reports that the log of report is a restore to a new pool ID which no archive is known to hold, and
// which has therefore acknowledged nothing.
func (r Reports) IsUnusedRestore(report protocol.LogReport) bool {
	if report.Restore == nil {
		return false
	}
	for _, other := range r {
		if other.Acknowledged.Lineage == report.End.Lineage ||
			other.Role == protocol.RoleStorage && other.End.Lineage == report.End.Lineage {
			return false
		}
	}
	return true
}

// hasLapsed reports an unused restore beside a history that has a leader, or an epoch which the restore has not seen.
func (r Reports) hasLapsed(report protocol.LogReport) bool {
	if !r.IsUnusedRestore(report) {
		return false
	}
	for _, other := range r {
		if !IsGivenUp(report.Restore, other.Acknowledged) ||
			other.Role == protocol.RoleStorage && !IsGivenUp(report.Restore, other.End) ||
			other.HasLeader && other.IsRecovered && other.Restore == nil {
			return true
		}
	}
	return false
}

// maskLapsedRestores returns the reports, with an empty disk in place of each restore that has lapsed.
func (r Reports) maskLapsedRestores() Reports {
	masked := maps.Clone(r)
	for name, report := range r {
		if r.hasLapsed(report) {
			report.End, report.Restore = protocol.ArchivePosition{}, nil
			report.IsBlank, report.IsRecovered, report.HasLeader = true, false, false
			masked[name] = report
		}
	}
	return masked
}

// IsEarlierLineage reports that position is an entry from before a restore that the leader's log follows.
func (t *Tracker) IsEarlierLineage(position protocol.ArchivePosition) bool {
	return !position.IsZero() && position.Lineage < t.first.Lineage
}
