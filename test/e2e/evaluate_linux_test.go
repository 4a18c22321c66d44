package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func countOpenSockets(t *testing.T, processID int) (socketCount int) {
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
	require.NoError(t, err)
	require.NotEmpty(t, descriptors)
	for _, descriptor := range descriptors {
		// A descriptor that was closed meanwhile has no target.
		target, _ := os.Readlink(descriptor)
		if strings.HasPrefix(target, "socket:") {
			socketCount++
		}
	}
	return socketCount
}

// The input is a named pipe, so the command stops at its first open of the records.
func TestEvaluateHasNoSocketWhenItOpensRecords(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "first")
	inputPath := filepath.Join(t.TempDir(), "records.csv")
	require.NoError(t, syscall.Mkfifo(inputPath, 0o600))
	command := newCommand("cirrus", "pool", "evaluate", "--profile", a.getPath("reader"),
		"--table", "labs", "--view", "published", "--input", inputPath)
	require.NoError(t, command.Start())
	defer func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}()

	// A nonblocking open for writing fails until the pipe has a reader.
	var input *os.File
	require.Eventually(t, func() bool {
		var err error
		input, err = os.OpenFile(inputPath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	defer func() { _ = input.Close() }()
	require.Zero(t, countOpenSockets(t, command.Process.Pid))
}
