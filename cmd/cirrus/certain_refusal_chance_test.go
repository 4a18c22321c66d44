package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/certain-refusal-has-zero-chance.md.
func TestCheckDoesNotGiveACertainRefusalAChanceOfZero(t *testing.T) {
	site, flags, command, output := prepareFit(t, formatPatients(3000, "50,a"))
	directory := t.TempDir()
	require.NoError(t, os.Symlink(filepath.Dir(flags.inputPatterns[0]), filepath.Join(directory, "2024")))
	require.NoError(t, os.Symlink("unmounted", filepath.Join(directory, "2023")))
	flags.inputPatterns = []string{filepath.Join(directory, "*", "input.csv")}
	require.ErrorContains(t, flags.trainSite(command), "unreadable files")
	require.Error(t, flags.checkInput(command, site, trainingSchema))
	require.Contains(t, output.String(), "2023. Chance that training is refused for this: 100.0%")
}
