package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func executeProgram(arguments ...string) (exitStatus int, tables []string) {
	root := &cobra.Command{Use: "program"}
	child := &cobra.Command{Use: "run", RunE: func(*cobra.Command, []string) error {
		if tables[0] == "absent" {
			return errors.New("no such table")
		}
		return nil
	}}
	child.Flags().StringSliceVar(&tables, "table", nil, "")
	RequireFlags(child, "table")
	root.AddCommand(child)
	root.SetArgs(append([]string{}, arguments...))
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	exitStatus = Execute(root)
	return exitStatus, tables
}

func TestExitStatusSeparatesFailuresFromWrongUsage(t *testing.T) {
	for expected, commandLines := range [][][]string{
		{{"run", "--table", "labs"}, {"--help"}},
		{{"run", "--table", "absent"}},
		{{}, {"unknown"}, {"run"}, {"run", "--unknown"}, {"run", "--table", "labs", "extra"}, {"run", "--table", "labs", "--log-format", "xml"}},
	} {
		for _, arguments := range commandLines {
			exitStatus, _ := executeProgram(arguments...)
			require.Equal(t, expected, exitStatus, arguments)
		}
	}
}

func TestConfigFileSuppliesFlagsThatTheCommandLineOmits(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(path, []byte("table: [labs, scans]"), 0o600))
	_, tables := executeProgram("run", "--config", path)
	require.Equal(t, []string{"labs", "scans"}, tables)
	_, tables = executeProgram("run", "--config", path, "--table", "vitals")
	require.Equal(t, []string{"vitals"}, tables)

	require.NoError(t, os.WriteFile(path, []byte("tabel: labs"), 0o600))
	exitStatus, _ := executeProgram("run", "--config", path, "--table", "labs")
	require.Equal(t, exitUsage, exitStatus)
}

func TestZeroPaddedIntegerFlagsAreDecimal(t *testing.T) {
	for text, expected := range map[string]int{
		"012": 12, "0000000120": 120, "+09": 9, "0": 0, "000": 0, "100": 100, "0_10": 10, "1_0": 10, "0x10": 16,
	} {
		root := &cobra.Command{Use: "program"}
		child := &cobra.Command{Use: "run", RunE: func(*cobra.Command, []string) error { return nil }}
		root.AddCommand(child)
		inherited := root.PersistentFlags().Int("inherited", 1, "")
		version := child.Flags().Int64("version", 1, "")
		count := child.Flags().Uint8("count", 1, "")
		name := child.Flags().String("name", "", "")
		unsigned := text
		if text == "+09" {
			unsigned = "09"
		}
		root.SetArgs([]string{"run", "--inherited", text, "--version", text, "--count", unsigned, "--name", text})
		require.Zero(t, Execute(root), text)
		require.Equal(t, []int{expected, expected, expected}, []int{*inherited, int(*version), int(*count)}, text)
		require.Equal(t, text, *name)
	}
}
