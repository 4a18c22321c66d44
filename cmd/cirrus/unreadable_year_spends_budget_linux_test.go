package main

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// See journal/bugs/budget/unreadable-year-spends-budget.md.
func TestTrainRefusesATableWithAnUnreadableSubdirectory(t *testing.T) {
	type row struct {
		MRN, Age int
		Y        string
	}
	var rows []row
	for index := range 40_000 {
		rows = append(rows, row{index, 50, "a"})
	}
	site, flags, command, _ := prepareFit(t, "")
	directory := t.TempDir()
	flags.inputPatterns = []string{directory}
	for year, yearRows := range map[string][]row{"2023": rows[:20_000], "2024": rows[20_000:]} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, year), 0o700))
		require.NoError(t, parquet.WriteFile(filepath.Join(directory, year, "0.parquet"), yearRows))
	}
	require.NoError(t, os.Chmod(filepath.Join(directory, "2023"), 0))
	t.Cleanup(func() { require.NoError(t, os.Chmod(filepath.Join(directory, "2023"), 0o700)) })
	enforceFilePermissions(t)

	err := flags.trainSite(command)
	require.ErrorContains(t, err, "unreadable files")
	requireSpentEpsilon(t, site, 0)
	flags.acceptsIssues = true
	require.NoError(t, flags.trainSite(command))
}

// enforceFilePermissions removes root's access to every file from the calling goroutine, until the test ends.
func enforceFilePermissions(t *testing.T) {
	runtime.LockOSThread()
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var original [2]unix.CapUserData
	require.NoError(t, unix.Capget(&header, &original[0]))
	reduced := original
	reduced[0].Effective &^= 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_DAC_READ_SEARCH
	require.NoError(t, unix.Capset(&header, &reduced[0]))
	t.Cleanup(func() {
		require.NoError(t, unix.Capset(&header, &original[0]))
		runtime.UnlockOSThread()
	})
}
