package runner

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/base/trace"
)

const traceDirectoryName = "traces"

// recordTraces moves the stages that local processes have traced into the history.
func (r *runner) recordTraces() error {
	time.Sleep(2 * trace.FlushDelay)
	for _, process := range r.cluster.ListProcesses(localcluster.ProcessRoles...) {
		if process.TracePath == "" {
			continue
		}
		marks, err := readTrace(process.TracePath, r.run.StartTime)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("read the trace of %s: %w", process.Name, err)
		}
		r.RecordEvent(history.Trace{Process: process.Peer, Marks: marks})
	}
	return os.RemoveAll(filepath.Join(r.OutputDirectory, traceDirectoryName))
}

// readTrace skips a line that a kill or a full disk has truncated.
func readTrace(path string, startTime time.Time) (marks []history.Mark, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		fields := strings.SplitN(lines.Text(), " ", 3)
		if len(fields) < 3 {
			continue
		}
		unixNs, timeError := strconv.ParseInt(fields[0], 10, 64)
		if key, err := strconv.Unquote(fields[2]); err == nil && timeError == nil {
			offset := time.Unix(0, unixNs).Sub(startTime)
			marks = append(marks, history.Mark{Time: offset, Stage: trace.Stage(fields[1]), Key: key})
		}
	}
	return marks, lines.Err()
}
