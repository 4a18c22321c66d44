package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

func TestTrainRefusesADirectoryWithAnUnreadFile(t *testing.T) {
	type row struct {
		MRN, Age int
		Y        string
	}
	var rows []row
	for index := range 3000 {
		rows = append(rows, row{index, 50, "a"})
	}
	site, flags, command, _ := prepareFit(t, "")
	flags.inputPatterns = []string{t.TempDir()}
	for _, name := range []string{"a.parquet", "b"} {
		require.NoError(t, parquet.WriteFile(filepath.Join(flags.inputPatterns[0], name), rows))
	}
	require.ErrorContains(t, flags.trainSite(command), "may be parts or copies")
	requireSpentEpsilon(t, site, 0)
	flags.acceptsIssues = true
	require.NoError(t, flags.trainSite(command))
}

func TestBrokenLinkFailsCheckButNotTrain(t *testing.T) {
	type row struct {
		Image []byte
		Label string
	}
	var rows []row
	for index := range 3000 {
		rows = append(rows, row{bytes.Repeat([]byte{byte(index), 9}, 392), "a"})
	}
	site, flags, command, _ := prepareFit(t, "")
	flags.table, flags.hasOneRowPerPatient = "scans", true
	require.NoError(t, site.SaveSchema(schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true,
		label: label, columns: [{name: image, type: image, height: 28, width: 28},
		{name: label, type: category, values: [a, b]}]}`)))
	directory := t.TempDir()
	flags.inputPatterns = []string{directory}
	require.NoError(t, parquet.WriteFile(filepath.Join(directory, "a.parquet"), rows))
	require.NoError(t, os.Symlink("missing", filepath.Join(directory, "IM000007")))
	tableSchema, err := site.LoadSchema(flags.table)
	require.NoError(t, err)
	require.ErrorContains(t, flags.checkInput(command, site, tableSchema), "IM000007")

	var output bytes.Buffer
	command.SetOut(&output)
	command.SetErr(&output)
	require.NoError(t, flags.trainSite(command))
	require.NotContains(t, output.String(), "IM000007")
	require.NotContains(t, output.String(), "unreadable")
}
