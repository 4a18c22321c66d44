package recovery

import (
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// sources records the candidate's copies of newer logs. A node that answers probes may be unable to send its log. It
// then counts as silent, except as a witness of acknowledged entries, and is asked again while the candidate waits.
type sources struct {
	// copied is the report of the source of the copy that began in the last tick, or zero.
	copied protocol.LogReport
	// failed holds the last report of each source whose copy has failed, for as long as its log is newer.
	failed                  Reports
	failureCount, retryTick int
}

func (c *Candidate) startCopy(source protocol.LogReport) {
	c.readyTicks, c.sources.copied = 0, source
	delete(c.probes, source.Node.Name) // The copy may show that the source was removed.
	c.host.CopyLog(source)
}

// updateSources takes the end of the host's log at the start of a tick, when no copy runs.
func (c *Candidate) updateSources(end protocol.ArchivePosition) {
	s := &c.sources
	if name := s.copied.Node.Name; name != "" && end == c.logEnd {
		c.host.Logger.Warn("a newer log was not copied, so its node counts as silent", "source", name)
		delete(c.probes, name)
		s.failed[name] = s.copied
		s.retryTick = c.tickCount + roundTicks<<min(s.failureCount, maxBackoffExponent)
		s.failureCount++
	}
	s.copied = protocol.LogReport{}
	maps.DeleteFunc(s.failed, func(_ string, report protocol.LogReport) bool { return !end.IsBefore(report.End) })
}

// updateFailedSource reports whether report comes from a failed source. One that has restarted gets another attempt.
func (s *sources) updateFailedSource(report protocol.LogReport) bool {
	name := report.Node.Name
	if failed, hasFailed := s.failed[name]; !hasFailed || failed.Incarnation != report.Incarnation {
		delete(s.failed, name)
		return false
	}
	s.failed[name] = report
	return true
}

// retryFailedSource asks one at random, because the newest may be the only one that cannot send.
func (c *Candidate) retryFailedSource() {
	if len(c.sources.failed) > 0 && c.tickCount >= c.sources.retryTick {
		names := slices.Sorted(maps.Keys(c.sources.failed))
		c.startCopy(c.sources.failed[names[c.host.Random.IntN(len(names))]])
	}
}
