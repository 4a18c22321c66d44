package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"cirrus.example/cirrus/internal/base/cli"
	"github.com/stretchr/testify/require"
)

func TestInputFollowsTheParentOfALinkedDirectory(t *testing.T) {
	const document = `{name: labs, kind: table, patient_id: id, max_rows_per_patient: 1, label: sex,
  columns: [{name: age, type: integer, max: 110}, {name: sex, type: category, values: [F, M]}]}`
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("schema.yaml", []byte(document), 0o600))
	for directory, age := range map[string]int{"disk/export": 30, "export": 70} {
		content := []byte("id,age,sex\n")
		for index := range 20_000 {
			content = fmt.Appendf(content, "p%d,%d,%c\n", index, age+index%10, "FM"[index%2])
		}
		require.NoError(t, os.MkdirAll(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "labs.csv"), content, 0o600))
	}
	require.NoError(t, os.Mkdir("disk/day", 0o700))
	require.NoError(t, os.Symlink("disk/day", "current"))
	checkInput := func(pattern string) string {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(io.Discard)
		root.SetArgs([]string{"site", "check", "--schema", "schema.yaml", "--input", pattern})
		require.Zero(t, cli.Execute(root))
		return output.String()
	}

	require.Contains(t, checkInput("current/../export/labs.csv"), "min 30")
	actual := checkInput("current/../export/*.csv")
	require.Contains(t, actual, "min 30")
}

// See journal/bugs/files/link-target-read-as-pattern.md.
func TestLinkTargetWithBracketsIsNoPattern(t *testing.T) {
	const document = `{name: labs, kind: table, patient_id: id, max_rows_per_patient: 1, label: sex,
  columns: [{name: age, type: integer, max: 110}, {name: sex, type: category, values: [F, M]}]}`
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("schema.yaml", []byte(document), 0o600))
	content := []byte("id,age,sex\n")
	for index := range 20_000 {
		content = fmt.Appendf(content, "p%d,%d,%c\n", index, 30+index%10, "FM"[index%2])
	}
	require.NoError(t, os.MkdirAll("Labs [2024]/scripts", 0o700))
	require.NoError(t, os.WriteFile("Labs [2024]/labs.csv", content, 0o600))
	require.NoError(t, os.Symlink("Labs [2024]", "current"))
	checkInput := func(pattern string) int {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs([]string{"site", "check", "--schema", "schema.yaml", "--input", pattern})
		return cli.Execute(root)
	}

	require.Zero(t, checkInput("current/*.csv"))
	exitStatus := checkInput("current/scripts/../*.csv")
	require.Zero(t, exitStatus)
}
