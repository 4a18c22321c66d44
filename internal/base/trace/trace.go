// Package trace records when a release reaches each stage, for the time table of 'cirrus-bench run'.
// It is off unless PathVariable is set, and a call then costs one comparison.
package trace

import (
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"time"
)

// PathVariable names the file to which a process appends one line, "UNIX_NS STAGE KEY", for each call.
const PathVariable = "CIRRUS_TRACE"

// FlushDelay bounds the lines that are lost when the process ends.
const FlushDelay = 250 * time.Millisecond

// Stage is a point on the path of a release.
type Stage string

// The stages at the publishing site, by release ID.
const (
	Requested Stage = "requested"
	Dequeued  Stage = "dequeued"
	Sampled   Stage = "sampled"
)

// The stages at the storage node, by release ID. The inspection runs from Received to Inspected.
const (
	Arrived    Stage = "arrived"
	Checked    Stage = "checked"
	Admitted   Stage = "admitted"
	Received   Stage = "received"
	Encoded    Stage = "encoded"
	Stored     Stage = "stored"
	Inspected  Stage = "inspected"
	Registered Stage = "registered"
)

// The stages at the node that runs the panel, by sequence number. Scored repeats for each set of scores.
const (
	Scored  Stage = "scored"
	Decided Stage = "decided"
)

var (
	path = os.Getenv(PathVariable)

	mutex   sync.Mutex
	pending []byte
)

// RecordRelease records that the release with releaseID has reached stage.
func RecordRelease(stage Stage, releaseID string) {
	if path == "" {
		return
	}
	now := time.Now()
	mutex.Lock()
	defer mutex.Unlock()
	if pending == nil {
		time.AfterFunc(FlushDelay, flushLines)
	}
	// A node records an ID before the ledger has validated it.
	pending = fmt.Appendf(pending, "%d %s %.200q\n", now.UnixNano(), stage, releaseID)
}

// RecordPanel records that the panel of the release with sequence has reached stage.
func RecordPanel(stage Stage, sequence uint64) {
	if path != "" {
		RecordRelease(stage, strconv.FormatUint(sequence, 10))
	}
}

func flushLines() {
	mutex.Lock()
	lines := pending
	pending = nil
	mutex.Unlock()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		_, err = file.Write(lines)
		_ = file.Close()
	}
	if err != nil {
		slog.Debug("trace lines were not written", "path", path, "error", err)
	}
}
