package coordinator

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
)

// restoreReport collects what 'cirrus alliance resume' prints, over all of its calls and attempts.
// The audit trail has the same changes, also after a restart.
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

func (r *restoreReport) listLines() (lines []string) {
	if r.lacksArchives.Load() {
		lines = append(lines, "found no archive, so of the later operator commands only recalls, suspensions, "+
			"revocations and removals of storage nodes are kept; repeat the others")
	}
	if count := r.recoveredEntryCount.Load(); count > 0 {
		lines = append(lines, fmt.Sprintf("recovered %d entries of the pool log without their scores", count))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return append(lines, r.lines...)
}
