package coordinator

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
)

// restoreReport collects what 'cirrus alliance resume' prints, over all of its calls and attempts.
// After a restart, the ledger has the lines of the roll forward, and the audit trail the other changes.
type restoreReport struct {
	lacksArchives       atomic.Bool
	recoveredEntryCount atomic.Int64

	mutex sync.Mutex
	lines []string
}

func (r *restoreReport) addLine(format string, arguments ...any) {
	line := fmt.Sprintf(format, arguments...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Contains(r.lines, line) {
		slog.Warn("the restore " + line)
		r.lines = append(r.lines, line)
	}
}

// addDecision describes a lost decision that the restore has repeated.
func (r *restoreReport) addDecision(decision protocol.LostDecision) {
	line := "suspended %s again; if that is outdated, run 'cirrus alliance suspend --lift'"
	switch {
	case decision.IsRemoval:
		line = "removed %s from the storage nodes again"
	case decision.IsJoin:
		line = "lost the member %s and revoked its invitation; unless it was suspended, run 'cirrus alliance invite'"
	case decision.IsRevocation:
		line = "revoked the key of %s again; it needs 'cirrus alliance invite --new-key'"
	}
	r.addLine(line, decision.Name)
}

// loadLines adds the lines that an earlier process, or another coordinator, left in store.
func (r *restoreReport) loadLines(store kv.Reader) {
	if !ledger.IsRestoring(store) {
		return
	}
	if superseded := ledger.GetSupersededRestore(store); superseded != nil {
		exceptions := ", except suspend without --lift, set-cap, remove-node and additions of storage nodes"
		if superseded.MayLackRequests {
			exceptions = ""
		}
		r.addLine("replaced an earlier restore that was not resumed by a newer archive; repeat the operator "+
			"commands since that restore%s", exceptions)
		for _, name := range superseded.ListRefusedJoins(store) {
			r.addLine("refused a key that joined as %s during the earlier restore; if the member has no other, "+
				"it needs 'cirrus alliance invite --new-key'", name)
		}
	}
	for _, line := range ledger.GetRestoreOutcome(store).ReportLines {
		r.addLine("%s", line)
	}
}

// saveLines writes the lines to a restored state that is not final, and returns its coordinators.
func (r *restoreReport) saveLines(store kv.ReadWriter) []protocol.Node {
	return ledger.SetRestoreOutcome(store, ledger.RestoreOutcome{ReportLines: r.copyLines()})
}

func (r *restoreReport) copyLines() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.lines)
}

func (r *restoreReport) listLines() (lines []string) {
	if r.lacksArchives.Load() {
		lines = append(lines, "found no archive, so of the later operator commands only recalls, suspensions, "+
			"revocations and removals of storage nodes are kept; repeat the others")
	}
	if count := r.recoveredEntryCount.Load(); count > 0 {
		lines = append(lines, fmt.Sprintf("recovered %d entries of the pool log without their scores", count))
	}
	return append(lines, r.copyLines()...)
}
