package recovery

import (
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// A restore to a new pool ID is the only step that gives up acknowledged entries, and it decides that offline. The
// earlier history may serve again before the restored coordinator starts. It then needs a later epoch than any that
// the restore has seen, which is how nodes recognize that without a clock.

// isCoveredBy reports that position is from no later epoch than any that restore has seen. Nothing fences a log of
// epoch 0, which may be another alliance's.
func isCoveredBy(restore *protocol.RestoreRecord, position protocol.ArchivePosition) bool {
	epoch, seen := GetEpoch(position.Term), restore.LastSeen
	return epoch == 0 || position.Lineage < seen.Lineage ||
		position.Lineage == seen.Lineage && epoch <= GetEpoch(seen.Term)
}

// IsGivenUp reports that a log which follows restore may replace one that holds position, an acknowledged entry of an
// earlier lineage. restore is nil if a release before 0.8.0 made it.
func IsGivenUp(restore *protocol.RestoreRecord, position protocol.ArchivePosition) bool {
	return restore == nil || restore.IsFencing || isCoveredBy(restore, position)
}

// IsFencing reports that every majority of next meets every majority of previous.
func IsFencing(previous, next []string) bool {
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
		if !isCoveredBy(report.Restore, other.Acknowledged) ||
			other.Role == protocol.RoleStorage && !isCoveredBy(report.Restore, other.End) ||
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
