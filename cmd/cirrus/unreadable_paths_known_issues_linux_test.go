package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/budget/unreadable-year-spends-budget.md.
func TestTrainRefusesScansWithAnUnreadableDirectoryOfManyPatients(t *testing.T) {
	type row struct {
		Image []byte
		Label string
	}
	var rows []row
	for index := range 9000 {
		rows = append(rows, row{bytes.Repeat([]byte{byte(index), byte(index >> 8)}, 392), "a"})
	}
	site, flags, command, _ := prepareFit(t, "")
	flags.table, flags.hasOneRowPerPatient = "scans", true
	require.NoError(t, site.SaveSchema(schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true,
		label: label, columns: [{name: image, type: image, height: 28, width: 28},
		{name: label, type: category, values: [a, b]}]}`)))
	directory := t.TempDir()
	flags.inputPatterns = []string{directory}
	for year, yearRows := range map[string][]row{"2023": rows[:6000], "2024": rows[6000:]} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, year), 0o700))
		require.NoError(t, parquet.WriteFile(filepath.Join(directory, year, "0.parquet"), yearRows))
	}
	require.NoError(t, os.Chmod(filepath.Join(directory, "2023"), 0))
	t.Cleanup(func() { require.NoError(t, os.Chmod(filepath.Join(directory, "2023"), 0o700)) })
	enforceFilePermissions(t)

	err := flags.trainSite(command)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}

// See journal/bugs/input/patient-file-refuses-table.md and journal/bugs/input/broken-patient-partition-link-refused.md.
func TestBrokenPatientLinkWithADirectoryNameDoesNotRefuseAFit(t *testing.T) {
	for _, entryPath := range []string{"images/IM000007", "patient_id=7"} {
		t.Run(entryPath, func(t *testing.T) {
			err := trainWithUnreadableEntry(t, "0.parquet", entryPath, createBrokenLink)
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
		})
	}
}
