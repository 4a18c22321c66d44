//go:build unix

package worker

import (
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFitOfNormalPriorityKeepsThatOfTheNode(t *testing.T) {
	getPriority := func(hasNormalPriority bool) int {
		command, input, _, err := startProcess(t.Context(), hasNormalPriority, io.Discard)
		require.NoError(t, err)
		defer func() { _, _ = input.Close(), command.Wait() }()
		value, err := syscall.Getpriority(syscall.PRIO_PROCESS, command.Process.Pid)
		require.NoError(t, err)
		return value
	}
	expected, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	require.NoError(t, err)
	require.Equal(t, expected, getPriority(true))
}
