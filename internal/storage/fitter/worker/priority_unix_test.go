//go:build unix

package worker

import (
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFitOfNormalPriorityKeepsThatOfTheNode(t *testing.T) {
	getPriority := func(priority Priority) int {
		command, input, _, err := startProcess(t.Context(), priority, io.Discard)
		require.NoError(t, err)
		defer func() { _, _ = input.Close(), command.Wait() }()
		value, err := syscall.Getpriority(syscall.PRIO_PROCESS, command.Process.Pid)
		require.NoError(t, err)
		return value
	}
	expected, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	require.NoError(t, err)
	require.Equal(t, expected, getPriority(PriorityNormal))
	require.Equal(t, getPriority(PriorityLow), getPriority(PriorityBackground))
}
