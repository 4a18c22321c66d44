package main

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/cli"
)

// See journal/bugs/input/link-target-read-as-pattern.md.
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
